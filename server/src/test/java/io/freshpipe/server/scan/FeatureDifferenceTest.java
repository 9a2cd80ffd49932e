package io.freshpipe.server.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.scan.ScanQuery;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class FeatureDifferenceTest {
  @ParameterizedTest
  @CsvSource({"8000, true", "9000, false"})
  void exampleKeepsItsValuesOnlyUpToALimit(int valueLength, boolean hasValues) {
    FeatureDifference difference = new FeatureDifference();
    ObjectNode json = JsonMapper.shared().createObjectNode();

    difference.addValues(new ScanQuery.Key("c-1"), "a".repeat(valueLength), null);
    difference.writeTo(json, 1);

    assertThat(json.path("different_keys").asInt()).isOne();
    assertThat(json.at("/example/key")).hasToString("\"c-1\"");
    assertThat(json.path("example").has("values")).isEqualTo(hasValues);
  }
}
