package io.freshpipe.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class StatusCommandTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"[]|3|true", "[]|2|false", "[4,5]|2|true", "[4,5]|1|false"})
  void aHealthyPartitionHasAllOfItsServingCopies(
      String indexNodes, int servingCount, boolean expected) {
    String partition =
        """
        {"leader": 1, "replicas": [1, 2, 3], "index_nodes": %s, "serving_replica_count": %d}"""
            .formatted(indexNodes, servingCount);
    assertThat(StatusCommand.isHealthy(JsonMapper.shared().readTree(partition)))
        .isEqualTo(expected);
  }
}
