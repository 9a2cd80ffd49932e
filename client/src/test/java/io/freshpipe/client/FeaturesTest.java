package io.freshpipe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.ValueTag;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeaturesTest {
  @Test
  void decodesValuesAndConfinesAnErrorToItsFeature() {
    BigInteger sum = BigInteger.TWO.pow(70).negate();
    ByteWriter values = new ByteWriter();
    values.writeByte(ValueTag.ERROR);
    values.writeString("overflow");
    values.writeByte(ValueTag.BIG_INTEGER);
    values.writeBytes(sum.toByteArray());
    values.writeByte(ValueTag.LIST);
    values.writeVarLong(4);
    values.writeByte(ValueTag.TRUE);
    values.writeByte(ValueTag.LONG);
    values.writeSignedVarLong(-3);
    values.writeByte(ValueTag.DOUBLE);
    values.writeDouble(0.5);
    values.writeByte(ValueTag.STRING);
    values.writeString("é");
    values.writeByte(ValueTag.NULL);
    List<ViewDefinition.Derived> derived =
        Stream.of("ratio", "sum", "recent", "status")
            .map(name -> new ViewDefinition.Derived(name, ""))
            .toList();
    Features features =
        new Features(
            new ViewDefinition(1, "v", 1, 1, "card", List.of(), derived), values.toByteArray());
    assertThat(features.getValues().values())
        .containsExactly(null, sum, List.of(true, -3L, 0.5, "é"), null);
    assertThat(features.getErrors()).containsExactly(Map.entry("ratio", "overflow"));
    assertThatThrownBy(() -> features.getValue("ratio")).hasMessageContaining("overflow");
    assertThatThrownBy(() -> features.getValue("typo")).hasMessageContaining("no feature 'typo'");
  }
}
