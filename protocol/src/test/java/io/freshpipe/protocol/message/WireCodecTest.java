package io.freshpipe.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.RecordWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class WireCodecTest {
  private static <T> void checkCodec(
      T message, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
    ByteWriter writer = new ByteWriter();
    encoder.accept(message, writer);
    assertThat(decoder.apply(new ByteReader(writer.toByteArray())))
        .usingRecursiveComparison()
        .isEqualTo(message);
    for (int length = 0; length < writer.getSize(); length++) {
      ByteReader truncated = new ByteReader(writer.getArray(), 0, length);
      assertThatThrownBy(() -> decoder.apply(truncated)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void appendRoundIsOptionalFieldThreeOfAnAcknowledgment() {
    ByteWriter writer = new ByteWriter();

    WireCodec.writeResponse(
        new Response.Written(1, 2, 3, new BitSet(), List.of(), new BitSet(), new AppendRound(4, 5)),
        writer);

    assertThat(writer.toByteArray()).endsWith(2, 3, 0, 3, 2, 4, 5);
  }

  @Test
  void requestsRoundTripAndTruncationIsDetected() {
    List.<Request>of(
            new Request.GetRouting(1, -1),
            new Request.Write(2, 3, 4, new HistoryId(3, -9), true, new byte[] {5}),
            new Request.Write(
                2,
                3,
                4,
                new HistoryId(3, -9),
                true,
                new byte[] {5},
                false,
                false,
                List.of(),
                6,
                7,
                true,
                8,
                List.of(
                    new RecordOrigin(RecordKind.EVENT, false, 11, 12),
                    new RecordOrigin(RecordKind.RETRY_ALIAS, true, 0, RecordTimes.NO_ORDER_CAP)),
                List.of(0L, 1_800_000_000_000L),
                true,
                true),
            new Request.GetRouting(1, 4, new HistoryId(3, -9)),
            new Request.Write(2, 3, 4, new HistoryId(3, -9), false, new byte[] {5})
                .withChecks(true, true, List.of()),
            new Request.Read(6, 7, "view", 8, new byte[] {9}, 10, true, 11),
            new Request.Read(
                6,
                7,
                "view",
                8,
                new byte[] {9},
                10,
                true,
                11,
                new ReadArguments(List.of("m", 1L, 1.5), Map.of("flag", true), List.of("count")),
                new ReadEvent(createRecord(), ReadEvent.Position.BEFORE_STORED_COPY),
                0,
                Request.Read.NO_TIMEOUT),
            new Request.Inspect(12, 13),
            new Request.CheckOffsets(14, new HistoryId(15, -16), Map.of(17, 18L)))
        .forEach(request -> checkCodec(request, WireCodec::writeRequest, WireCodec::readRequest));
  }

  @Test
  void responsesRoundTripAndTruncationIsDetected() {
    RoutingTable table =
        new RoutingTable(
                3,
                List.of(new NodeAddress(1, "a", "b", "c", "d")),
                List.of(List.of(1, 2)),
                Catalog.EMPTY)
            .withZones(List.of("zone-a"))
            .withHistory(ClusterHistory.INITIAL.withId(new HistoryId(3, -9), true));
    List.<Response>of(
            new Response.Routing(1, 2, table),
            new Response.OffsetCheck(1, true),
            new Response.Routing(1, 2, null),
            new Response.Routing(1, 2, null, false),
            new Response.Written(1, 2, 3, BitSet.valueOf(new long[] {5})),
            new Response.Written(1, 2, 3, new BitSet(), List.of(), BitSet.valueOf(new long[] {6})),
            new Response.Context(1, 2, 3, 4, 5, 6, Stage.INDEX, "stream/source", new byte[] {9}),
            new Response.Written(1, 2, 3, new BitSet(), List.of(), new BitSet()),
            new Response.Written(
                1, 2, 3, new BitSet(), List.of(), new BitSet(), new AppendRound(4, 5)),
            new Response.ReplicaStatus(
                1, 2, 3, "starting", List.of(new Response.StageWatermark(4, 5, -1))),
            new Response.Failure(1, ErrorCode.BEHIND, 2, 3, "message"))
        .forEach(
            response -> checkCodec(response, WireCodec::writeResponse, WireCodec::readResponse));
  }

  private static byte[] createRecord() {
    RecordWriter record = new RecordWriter();
    record.beginEvent(new byte[] {1}, 2);
    record.addLong(3);
    ByteWriter output = new ByteWriter();
    record.writeRecord(4, 5, new byte[] {9}, output);
    return output.toByteArray();
  }
}
