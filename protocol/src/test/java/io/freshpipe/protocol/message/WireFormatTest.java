package io.freshpipe.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.protocol.scan.ScanQuery;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Pins the bytes of the messages' fields of release 0.3.0 and later. */
class WireFormatTest {
  private static final HistoryId HISTORY_ID = new HistoryId(3, 9);

  @Test
  void rankIsOptionalFieldFiveOfARead() {
    assertEncoding(
        new Request.Read(
            1,
            2,
            "v",
            3,
            new byte[] {4},
            5,
            true,
            6,
            ReadArguments.NONE,
            null,
            7,
            Request.Read.NO_TIMEOUT),
        "110301000000020176030104050106050107");
  }

  @Test
  void timeoutIsOptionalFieldSixOfARead() {
    assertEncoding(
        new Request.Read(1, 2, "v", 3, new byte[] {4}, 5, true, 6, ReadArguments.NONE, null, 0, 8),
        "110301000000020176030104050106060108");
  }

  @Test
  void loadAndColdRanksAreOptionalFieldsFourAndFiveOfAnAnswer() {
    assertEncoding(
        new Response.Context(
            1,
            2,
            3,
            4,
            5,
            6,
            Stage.LOG,
            null,
            new byte[] {7},
            ViewFingerprint.NONE,
            ClockBaselines.NONE,
            HISTORY_ID,
            List.of(),
            80,
            6),
        "1a4301030900000000000000020304050600000107040150050106");
  }

  @Test
  void loadIsOptionalFieldTwoOfAFailure() {
    assertEncoding(
        new Response.Failure(1, ErrorCode.THROTTLED, 2, 3, "m", 0), "0a4501050203016d020100");
  }

  @Test
  void originsAreOptionalFieldNineOfAWrite() {
    assertEncoding(
        new Request.Write(
            1,
            2,
            4,
            HISTORY_ID,
            false,
            new byte[] {5},
            false,
            false,
            List.of(),
            6,
            7,
            true,
            8,
            List.of(new RecordOrigin(RecordKind.EVENT, false, 11, 12)),
            List.of(),
            false,
            false),
        "2202010204030900000000000000000105040106050107060007010809050100000b0c");
  }

  @Test
  void scanHasThePartitionCount() {
    assertEncoding(
        new Request.Scan(1, 2, 8, 4, 5, HISTORY_ID, new byte[] {6}, new byte[] {7}),
        "1a0901020804000000000000000503090000000000000001060107");
    assertThat(List.of(ScanQuery.Kind.REKEYED_EVENTS, ScanQuery.Kind.ALIASES))
        .extracting(ScanQuery.Kind::getCode)
        .containsExactly(6, 7);
  }

  @Test
  void listingOfInvalidRecordsHasThePartitionCount() {
    assertEncoding(
        new Request.ListRejected(1, 2, 8, new RejectedQuery(3, 4, 5, 6)),
        "1d0801020803040000000000000005000000000000000600000000000000");
  }

  @Test
  void sourceReportHasThePartitionCountAfterEachListOfPartitions() {
    SourceProgress progress =
        new SourceProgress(
            new SourcePart(0, 1),
            new PartitionedWatermark<>(5L, Map.of(2, 4L), 8),
            new Barrier(1, 2, 3, 4),
            Map.of(6, new Barrier(1, 2, 2, 3)),
            8);
    assertEncoding(
        new Request.ReportSource(1, 2, "s", progress, HISTORY_ID),
        "5805010201730001050000000000000001020400000000000000080102000000000000000300"
            + "0000000000000400000000000000010601020000000000000002000000000000000300000000"
            + "00000008030900000000000000");
  }

  private static void assertEncoding(Response response, String expectedHex) {
    ByteWriter writer = new ByteWriter();
    WireCodec.writeResponse(response, writer);

    assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo(expectedHex);
    assertThat(WireCodec.readResponse(new ByteReader(HexFormat.of().parseHex(expectedHex))))
        .usingRecursiveComparison()
        .isEqualTo(response);
  }

  private static void assertEncoding(Request request, String expectedHex) {
    ByteWriter writer = new ByteWriter();
    WireCodec.writeRequest(request, writer);

    assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo(expectedHex);
    assertThat(WireCodec.readRequest(new ByteReader(HexFormat.of().parseHex(expectedHex))))
        .usingRecursiveComparison()
        .isEqualTo(request);
  }
}
