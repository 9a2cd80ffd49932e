package io.freshpipe.core.serving.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildStatusFormatTest {
  @ParameterizedTest
  @CsvSource({
    "false, 0, 03040201050607",
    "true, 0, 030402010506070100",
    "true, 9, 030402010506070100020109"
  })
  void rateCapFlagAndOfferAreOptionalFields(boolean isAtRateCap, int offer, String expectedHex) {
    BuildStatus status =
        new BuildStatus(3, 4, BuildStatus.Phase.BUILT, true, 5, 6, 7, isAtRateCap, offer);
    byte[] expected = HexFormat.of().parseHex(expectedHex);
    ByteWriter writer = new ByteWriter();
    status.writeTo(writer);

    assertThat(writer.toByteArray()).isEqualTo(expected);
    assertThat(BuildStatus.readFrom(new ByteReader(expected))).isEqualTo(status);
  }
}
