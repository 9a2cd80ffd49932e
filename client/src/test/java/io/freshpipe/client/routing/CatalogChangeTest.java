package io.freshpipe.client.routing;

import static io.freshpipe.client.Fixtures.CLUSTER_TIME;
import static io.freshpipe.client.Fixtures.createEvent;
import static io.freshpipe.client.WriteStatus.ACCEPTED;
import static io.freshpipe.client.WriteStatus.REJECTED;
import static io.freshpipe.client.WriteStatus.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventBuilder;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.Field;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.record.RecordCursor;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A change of the catalog rejects no valid event, and gives none another meaning. */
class CatalogChangeTest {
  private static final ClusterHistory RESTORED_HISTORY =
      ClusterHistory.INITIAL.withId(new HistoryId(3, 7), true);
  private static final Field FEE = new Field("fee", FieldType.LONG);
  private static final Field TIP = new Field("tip", FieldType.LONG);

  private final FakeCluster cluster = new FakeCluster();

  @Test
  void batchNamesAVersionThatHasAllOfItsFields() {
    cluster.writeValidator = write -> ErrorCode.OVERLOADED;
    List<WriteResult> first = startWrite(encode("a", "ignored", 1));
    cluster.table = FakeCluster.createTable(2, "country");
    refreshTable();
    List<WriteResult> second = startWrite(encode("b"));
    // A leader that still has version 1, with 6 fields.
    cluster.writeValidator =
        write -> {
          RecordCursor cursor = openRecords(write);
          while (cursor.next()) {
            if (cursor.getFieldCount() > 6) {
              return write.metadataVersion() > 1
                  ? ErrorCode.UNAVAILABLE
                  : ErrorCode.INVALID_REQUEST;
            }
          }
          return null;
        };
    cluster.runFor(500);
    cluster.writeValidator = write -> null;
    cluster.runFor(500);

    assertThat(List.of(first.get(0).status(), second.get(0).status())).containsOnly(ACCEPTED);
  }

  @Test
  void recordThatTheLeaderRefusesFailsAlone() {
    cluster.writeValidator =
        write ->
            new String(write.records(), StandardCharsets.UTF_8).contains("refused")
                ? ErrorCode.INVALID_REQUEST
                : null;

    assertThat(writeEvents(encode("a"), encode("b"), encode("refused"), encode("c"), encode("d")))
        .containsExactly(ACCEPTED, ACCEPTED, REJECTED, ACCEPTED, ACCEPTED);
    assertThat(cluster.logs.values())
        .containsExactly(List.of("1/c-1/a", "1/c-1/b", "1/c-1/c", "1/c-1/d"));
  }

  @Test
  void eventIsValidatedByTheRecreatedStream() {
    defineStream(2, 2, new Field("amount", FieldType.BOOLEAN));

    assertThat(writeEvents(encode("a", "amount", true), encode("b", "amount", 5)))
        .containsExactly(ACCEPTED, REJECTED);
  }

  @Test
  void eventIsNotRejectedByAnOutdatedClusterTime() {
    cluster.runFor(20_000);
    cluster.clockLeadMillis = Duration.ofHours(1).toMillis();
    long eventTime = CLUSTER_TIME + cluster.clockLeadMillis;

    assertThat(
            writeEvents(
                encode("a", "event_time", eventTime),
                createBuilder().begin("b", eventTime).setString(0, "c-1").build()))
        .containsOnly(ACCEPTED);
  }

  @Test
  void builderFollowsItsNamesAcrossARestore() {
    defineStream(2, 2, TIP, FEE);
    refreshTable();
    EventBuilder builder = createBuilder();
    for (int streamId : List.of(2, 3)) {
      defineStream(1 + streamId, streamId, FEE, TIP);
      cluster.table = cluster.table.withHistory(RESTORED_HISTORY);
      refreshTable();
      String eventId = "e-" + streamId;
      builder.begin(eventId, CLUSTER_TIME).setString(0, "c-1").setLong(1, 100).setLong(2, 1);

      assertThat(writeEvents(builder.build())).containsExactly(ACCEPTED);
      assertThat(cluster.writes.get(cluster.writes.size() - 1).records())
          .isEqualTo(encode(eventId, "tip", 100, "fee", 1).getRecords().get(0).bytes());
    }
  }

  @Test
  void pendingRecordIsNotSentWithReassignedIds() {
    defineStream(2, 2, TIP, FEE);
    refreshTable();
    cluster.writeValidator = write -> ErrorCode.UNAVAILABLE;
    EncodedEvent event = encode("a", "tip", 100);
    List<WriteResult> results = startWrite(event);
    defineStream(3, 2, FEE, TIP);
    cluster.table = cluster.table.withHistory(RESTORED_HISTORY);
    cluster.runFor(500);
    cluster.writeValidator = write -> null;
    cluster.runFor(500);

    assertThat(results).extracting(WriteResult::status).containsExactly(UNKNOWN);
    assertThat(cluster.logs).isEmpty();
    assertThat(writeEvents(event)).containsExactly(ACCEPTED);
  }

  @Test
  void convertedValueIsNotConvertedAgain() {
    EncodedEvent event = encode("a", "amount", "007");
    defineStream(2, 2, new Field("amount", FieldType.STRING));
    refreshTable();

    assertThat(writeEvents(event, encode("b"))).containsOnly(UNKNOWN);
    assertThat(cluster.writes).isEmpty();
  }

  /** Replaces the stream {@code payments} with one that has the key and {@code fields}. */
  private void defineStream(long version, int streamId, Field... fields) {
    StreamSchema stream =
        new StreamSchema(
            streamId,
            "payments",
            Duration.ofDays(35).toMillis(),
            Stream.concat(Stream.of(new Field("card_id", FieldType.STRING)), Stream.of(fields))
                .toList(),
            List.of(new StreamSchema.KeyBinding(1, "card", 0)),
            "event_id",
            "event_time",
            List.of());
    RoutingTable table = cluster.table;
    cluster.table =
        new RoutingTable(
            version, table.nodes(), table.replicas(), table.catalog().withStreams(List.of(stream)));
  }

  private void refreshTable() {
    cluster.<RoutingTable>awaitResult(
        100, callback -> cluster.core.refreshRouting(Duration.ofSeconds(1), callback, error -> {}));
  }

  private EventBuilder createBuilder() {
    return cluster.core.getEncoder().newEventBuilder("payments", OptionalLong.empty());
  }

  private EncodedEvent encode(String eventId, Object... overrides) {
    return cluster.core.getEncoder().encode("payments", createEvent(eventId, overrides));
  }

  private List<WriteResult> startWrite(EncodedEvent... events) {
    List<WriteResult> results = new ArrayList<>();
    cluster.core.write(List.of(events), WriteOptions.DEFAULT, results::addAll);
    cluster.runFor(100);
    return results;
  }

  private List<WriteStatus> writeEvents(EncodedEvent... events) {
    List<WriteResult> results = startWrite(events);
    assertThat(results).hasSameSizeAs(events);
    return results.stream().map(WriteResult::status).toList();
  }

  private static RecordCursor openRecords(Request.Write write) {
    RecordCursor cursor = new RecordCursor();
    cursor.reset(write.records(), 0, write.records().length);
    return cursor;
  }
}
