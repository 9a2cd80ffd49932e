package io.freshpipe.core.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class SummaryFieldsTest {
  @Test
  void partitionCountKeepsItsEncoding() {
    byte[] fields = HexFormat.of().parseHex("010108");
    SegmentSummary summary =
        new SegmentSummary(1, 2, 0, 0, 0, List.of()).readOptionalFields(new ByteReader(fields));
    ByteWriter writer = new ByteWriter();
    summary.writeOptionalFields(writer);

    assertThat(summary.partitionCount()).isEqualTo(8);
    assertThat(writer.toByteArray()).isEqualTo(fields);
  }

  @Test
  void erasureIdFollowsThePartitionCount() {
    byte[] fields = HexFormat.of().parseHex("010108" + "0202ac02");
    SegmentSummary summary =
        new SegmentSummary(1, 2, 0, 0, 0, List.of()).readOptionalFields(new ByteReader(fields));
    ByteWriter writer = new ByteWriter();
    summary.writeOptionalFields(writer);

    assertThat(summary.erasureId()).isEqualTo(300);
    assertThat(writer.toByteArray()).isEqualTo(fields);
  }
}
