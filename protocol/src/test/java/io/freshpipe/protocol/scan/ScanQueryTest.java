package io.freshpipe.protocol.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanQueryTest {
  private static final String FIRST_ENCODING =
      "000100" + "00".repeat(27) + "0900000000000000" + "0700000000000000";

  @Test
  void queryWithoutMinOffsetKeepsItsEncoding() {
    assertThat(HexFormat.of().formatHex(createQuery(0).encode())).isEqualTo(FIRST_ENCODING);
    assertThat(ScanQuery.decode(HexFormat.of().parseHex(FIRST_ENCODING)))
        .usingRecursiveComparison()
        .isEqualTo(createQuery(0));
  }

  @Test
  void minOffsetFollowsTheOtherFields() {
    byte[] encoded = createQuery(5).encode();
    assertThat(HexFormat.of().formatHex(encoded)).isEqualTo(FIRST_ENCODING + "0500000000000000");
    assertThat(ScanQuery.decode(encoded).minOffset()).isEqualTo(5);
  }

  @Test
  void erasureIdFollowsMinOffset() {
    byte[] encoded = createQuery(0).withErasureId(3).encode();
    assertThat(HexFormat.of().formatHex(encoded))
        .isEqualTo(FIRST_ENCODING + "0000000000000000" + "0300000000000000");
    assertThat(ScanQuery.decode(encoded).erasureId()).isEqualTo(3);
  }

  private static ScanQuery createQuery(long minOffset) {
    return new ScanQuery(
        ScanQuery.Kind.EVENTS, 1, List.of(), EventSelection.NONE, List.of(), minOffset, 9, 7);
  }
}
