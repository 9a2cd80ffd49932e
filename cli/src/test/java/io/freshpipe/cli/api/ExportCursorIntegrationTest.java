package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.HistoryId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.json.JsonMapper;

/** A chain of exports with {@code --since} has each event once. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExportCursorIntegrationTest extends SharedClusterTest {
  @TempDir Path directory;
  private final List<String> exportedIds = new ArrayList<>();
  private int exportCount;

  /** It is first, since a pending erasure slows it by 30 s. */
  @Test
  @Order(0)
  void chainHasLateAndConcurrentEventsOnceAcrossASplitAndAnAddedKey() throws Exception {
    createStream("chained");
    List<String> writtenIds = new ArrayList<>();
    AtomicBoolean isStopped = new AtomicBoolean();
    try (FreshpipeClient client = connectClient()) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                while (!isStopped.get()) {
                  String id = "e-" + writtenIds.size();
                  assertThat(
                          client.write(encodeEvent(client, "chained", id)).join().isAcknowledged())
                      .isTrue();
                  writtenIds.add(id);
                }
              });
      String cursor;
      try {
        cursor = exportEvents("chained", exportEvents("chained", null));
        fixture.runSuccessfully("split-partitions");
        fixture.runSuccessfully(
            "apply", fixture.writeFile("key.yaml", "streams: {chained: {keys: {ip: ip}}}"));
        cursor = exportEvents("chained", exportEvents("chained", cursor));
      } finally {
        isStopped.set(true);
      }
      writer.join();
      exportEvents("chained", cursor);
    }

    assertThat(exportedIds).hasSizeGreaterThan(10).containsExactlyInAnyOrderElementsOf(writtenIds);
  }

  @Test
  void eventThatReachesItsFirstKeyAfterAFullExportIsNotRepeated() throws Exception {
    createStream("partial");
    try (FreshpipeClient client = connectClient()) {
      EncodedEvent event = encodeEvent(client, "partial", "a");
      client.write(event.selectEntity("device")).join();
      String cursor = exportEvents("partial", null);
      client.write(event).join();
      client.write(encodeEvent(client, "partial", "b")).join();

      exportEvents("partial", cursor);
    }

    assertThat(exportedIds).containsExactly("a", "b");
  }

  /**
   * An incremental export of version 1 left an event to the one that saw it under its first key.
   */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, true"})
  void cursorOfAnEarlierVersionContinuesItsChain(int version, boolean hasAllKeys) throws Exception {
    String stream = "version_" + version + hasAllKeys;
    createStream(stream);
    try (FreshpipeClient client = connectClient()) {
      EncodedEvent underFirstKey = encodeEvent(client, stream, "first");
      EncodedEvent underSecondKey = encodeEvent(client, stream, "second");
      writeEvent(client, underFirstKey.selectEntity("card"));
      writeEvent(client, underSecondKey.selectEntity("device"));
      String cursor = convertCursor(exportEvents(stream, null), version, hasAllKeys);
      exportedIds.clear();
      writeEvent(client, underFirstKey);
      writeEvent(client, underSecondKey);
      writeEvent(client, encodeEvent(client, stream, "later"));

      exportEvents(stream, exportEvents(stream, cursor));
    }

    assertThat(exportedIds)
        .containsExactlyInAnyOrderElementsOf(
            hasAllKeys ? List.of("later") : List.of("second", "later"));
  }

  private static String convertCursor(String cursor, int version, boolean hasAllKeys) {
    ByteReader input = new ByteReader(Base64.getUrlDecoder().decode(cursor));
    assertThat(input.readVarInt()).isEqualTo(3);
    ByteWriter output = new ByteWriter();
    output.writeVarLong(version);
    output.writeVarLong(input.readVarInt());
    HistoryId.readFrom(input).writeTo(output);
    output.writeVarLong(input.readVarLong());
    if (version == 1) {
      output.writeBoolean(hasAllKeys);
    }
    output.writeList(input.readList(input::readVarLong), offset -> output.writeVarLong(offset));
    CRC32C checksum = new CRC32C();
    checksum.update(output.toByteArray());
    output.writeVarLong(checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  @Test
  void backfillBetweenTwoCursorsIsExportedOnce() throws Exception {
    createStream("imported");
    String row =
        "{\"event_id\": \"a\", \"event_time\": %d, \"card\": \"c\", \"device\": \"d\"}"
            .formatted(System.currentTimeMillis() - 86_400_000);
    String file = fixture.writeFile("imported.jsonl", row);
    String cursor = exportEvents("imported", null);

    for (int round = 0; round < 2; round++) {
      fixture.runSuccessfully("backfill", "imported", file);
      cursor = exportEvents("imported", cursor);
    }

    assertExportedOnce("imported", "a");
  }

  @Test
  void partialWriteThatIsResentWithANewTimeIsNotRepeated() throws Exception {
    createStream("resent");
    long time = System.currentTimeMillis() - 60_000;
    try (FreshpipeClient client = connectClient()) {
      writeEvent(client, encodeEvent(client, "resent", "a", time).selectEntity("device"));
      String cursor = exportEvents("resent", null);
      writeEvent(client, encodeEvent(client, "resent", "a", time + 1500));

      exportEvents("resent", cursor);
    }

    assertExportedOnce("resent", "a");
  }

  @Test
  void partialWriteThatIsResentAfterTheNextExportIsNotRepeated() throws Exception {
    createStream("delayed");
    try (FreshpipeClient client = connectClient()) {
      EncodedEvent event = encodeEvent(client, "delayed", "a");
      writeEvent(client, event.selectEntity("device"));
      String cursor = exportEvents("delayed", exportEvents("delayed", null));
      writeEvent(client, event);

      exportEvents("delayed", cursor);
    }

    assertExportedOnce("delayed", "a");
  }

  @Test
  void eventThatReachesAnErasedFirstKeyAfterTheCursorIsNotOmitted() throws Exception {
    exportAcrossErasure("omitted", "device");

    assertExportedOnce("omitted", "omitted");
  }

  @Test
  void eventThatReachesAnErasedFirstKeyBeforeTheCursorIsNotRepeated() throws Exception {
    exportAcrossErasure("repeated", "card");

    assertExportedOnce("repeated", "repeated");
  }

  @Test
  void cursorKeepsAMissingCopyUntilItArrivesAndOmitsNoOtherEventWithItsId() throws Exception {
    createStream("kept");
    int emptyLength = exportEvents("kept", null).length();
    String cursor;
    try (FreshpipeClient client = connectClient()) {
      EncodedEvent event = encodeEvent(client, "kept", "kept", System.currentTimeMillis());
      writeEvent(client, event.selectEntity("card"));
      cursor = exportEvents("kept", exportEvents("kept", null));
      writeEvent(client, event);
      writeEvent(
          client,
          client.encode(
              "kept",
              Map.of("event_id", "kept", "event_time", event.getEventTime(), "device", "other")));
    }
    fixture.runSuccessfully("erase", "card", "kept");

    String nextCursor = exportEvents("kept", cursor);

    assertThat(exportedIds).containsExactly("kept", "kept");
    assertThat(nextCursor.length()).isLessThan(cursor.length() - 4).isLessThan(emptyLength + 8);
  }

  @Test
  void cursorHasTheMaximumOfMissingCopies() throws Exception {
    exportPartialEventsAcrossErasure("maximum", 4096);
  }

  @Test
  @ExpectedToFail(
      value = "The cursor lacks the event, and the erasure removes the only other evidence",
      withExceptions = RepeatedEventError.class)
  void eventBeyondTheMaximumOfMissingCopiesIsNotRepeated() throws Exception {
    exportPartialEventsAcrossErasure("beyond", 4097);
  }

  private void exportPartialEventsAcrossErasure(String name, int eventCount) throws Exception {
    createStream(name);
    String cursor;
    try (FreshpipeClient client = connectClient()) {
      long time = System.currentTimeMillis();
      List<EncodedEvent> events =
          IntStream.range(0, eventCount)
              .mapToObj(
                  index ->
                      client.encode(
                          name,
                          Map.of(
                              "event_id",
                              "e-" + index,
                              "event_time",
                              time,
                              "card",
                              name,
                              "device",
                              "d-" + index)))
              .toList();
      client.write(events.stream().map(event -> event.selectEntity("card")).toList()).join();
      cursor = exportEvents(name, null);
      client.write(events).join();
    }
    fixture.runSuccessfully("erase", "card", name);

    exportEvents(name, cursor);

    assertThat(cursor).hasSizeLessThan(60_000);
    assertThat(Set.copyOf(exportedIds)).hasSize(eventCount);
    if (exportedIds.size() > eventCount) {
      throw new RepeatedEventError();
    }
  }

  @Test
  void partialWriteBetweenTwoCursorsIsExportedAtOnceAndOnlyThen() throws Exception {
    createStream("between");
    String cursor = exportEvents("between", null);
    try (FreshpipeClient client = connectClient()) {
      EncodedEvent event = encodeEvent(client, "between", "a");
      writeEvent(client, event.selectEntity("device"));
      cursor = exportEvents("between", cursor);
      assertThat(exportedIds).containsExactly("a");
      writeEvent(client, event);
    }

    exportEvents("between", cursor);

    assertExportedOnce("between", "a");
  }

  @Test
  void laterEventOfAnErasedKeyIsExportedOnce() throws Exception {
    createStream("returned");
    fixture.runSuccessfully("erase", "card", "returned");
    String cursor = exportEvents("returned", null);
    try (FreshpipeClient client = connectClient()) {
      writeEvent(
          client, encodeEvent(client, "returned", "returned", System.currentTimeMillis() + 5000));
    }

    exportEvents("returned", cursor);

    assertExportedOnce("returned", "returned");
  }

  @Test
  @Order(1)
  void rekeysCopyOfAnErasedKeysEventIsNotRepeated() throws Exception {
    createStream("copied");
    try (FreshpipeClient client = connectClient()) {
      writeEvent(
          client,
          client.encode(
              "copied",
              Map.of(
                  "event_id",
                  "a",
                  "event_time",
                  System.currentTimeMillis() - 3_600_000,
                  "card",
                  "copied",
                  "ip",
                  "i")));
    }
    String cursor = exportEvents("copied", null);
    String file =
        "{streams: {copied: {keys: {ip: ip}}}, views: {ips: {version: 1, entity: ip, features: {n: {stream: copied, function: count, window: 1d}}}}}";
    fixture.runSuccessfully("apply", fixture.writeFile("ip.yaml", file), "--wait");
    fixture.runSuccessfully("erase", "card", "copied");

    exportEvents("copied", cursor);

    assertExportedOnce("copied", "a");
  }

  @Test
  void refusesACursorThatIsTruncatedOrOfAnotherStream() throws Exception {
    createStream("first");
    createStream("second");
    String cursor = exportEvents("first", null);
    String output = directory.resolve("refused.jsonl").toString();

    assertThat(
            fixture.runCommand("export", "second", "--since", cursor, "--output", output).errors())
        .contains("another stream");
    assertThat(
            fixture
                .runCommand(
                    "export",
                    "first",
                    "--since",
                    cursor.substring(0, cursor.length() - 2),
                    "--output",
                    output)
                .errors())
        .contains("not a complete cursor");
  }

  /**
   * Exports an event that only {@code earlyEntity} has at a cursor, and whose card is erased before
   * the next export. {@code name} is the stream, the event's id and its keys.
   */
  private void exportAcrossErasure(String name, String earlyEntity) throws Exception {
    createStream(name);
    String cursor = exportEvents(name, null);
    try (FreshpipeClient client = connectClient()) {
      EncodedEvent event = encodeEvent(client, name, name);
      writeEvent(client, event.selectEntity(earlyEntity));
      cursor = exportEvents(name, cursor);
      writeEvent(client, event);
    }
    fixture.runSuccessfully("erase", "card", name);
    exportEvents(name, cursor);
  }

  /** Asserts that a full export has only the event {@code id}, and that the chain had it once. */
  private void assertExportedOnce(String stream, String id) throws Exception {
    List<String> chainIds = List.copyOf(exportedIds);
    exportedIds.clear();
    exportEvents(stream, null);
    assertThat(exportedIds).containsExactly(id);

    assertThat(chainIds).containsExactly(id);
  }

  private static void writeEvent(FreshpipeClient client, EncodedEvent event) {
    assertThat(client.write(event).join().isAcknowledged()).isTrue();
  }

  private static void createStream(String name) throws Exception {
    String file =
        "streams: {%s: {retention: 2d, fields: {card: string, device: string, ip: string}, keys: {card: card, device: device}}}"
            .formatted(name);
    fixture.runSuccessfully("apply", fixture.writeFile(name + ".yaml", file));
  }

  private static FreshpipeClient connectClient() throws Exception {
    return FreshpipeClient.builder().bootstrap(fixture.getCluster().getNode(1).httpUrl()).connect();
  }

  /** Returns an event that is up to a day late. */
  private static EncodedEvent encodeEvent(FreshpipeClient client, String stream, String id) {
    long time = System.currentTimeMillis() - Math.floorMod(id.hashCode(), 24) * 3_600_000L;
    return encodeEvent(client, stream, id, time);
  }

  private static EncodedEvent encodeEvent(
      FreshpipeClient client, String stream, String id, long time) {
    return client.encode(
        stream, Map.of("event_id", id, "event_time", time, "card", id, "device", id, "ip", id));
  }

  /** Collects the ids of an export, and returns its cursor. */
  private String exportEvents(String stream, String cursor) throws Exception {
    Path output = directory.resolve(exportCount++ + ".jsonl");
    List<String> arguments =
        new ArrayList<>(List.of("export", stream, "--output", output.toString()));
    if (cursor != null) {
      arguments.addAll(List.of("--since", cursor));
    }
    String errors = fixture.runSuccessfully(arguments.toArray(String[]::new)).errors();
    Files.readAllLines(output)
        .forEach(
            line ->
                exportedIds.add(JsonMapper.shared().readTree(line).path("event_id").asString()));
    return errors.substring(errors.indexOf("cursor: ") + "cursor: ".length()).strip();
  }

  private static final class RepeatedEventError extends AssertionError {
    private static final long serialVersionUID = 1;
  }
}
