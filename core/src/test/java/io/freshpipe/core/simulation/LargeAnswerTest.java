package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of a small row whose features repeat one large value. */
class LargeAnswerTest {
  private static final int COPY_COUNT = 400;
  private static final String NOTE = "n".repeat(250_000);
  private static final String FIRST_NOTE =
      "first%d: {stream: payments, function: first, value: note, window: 1%<03dm, resolution: 1m}";

  @AutoClose private final DirectedCluster fixture = new DirectedCluster(3, 1);

  @BeforeEach
  void writeNote() {
    fixture.applyPipeline(
        1,
        "streams: {payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}}");
    assertThat(
            fixture.writeEvents(
                fixture.connectClient(),
                "payments",
                List.of(
                    Map.of(
                        "event_id",
                        1,
                        "event_time",
                        fixture.timeline.getWallMillis(),
                        "card",
                        "c",
                        "note",
                        NOTE))))
        .allMatch(WriteResult::isAcknowledged);
  }

  @Test
  void derivedFeaturesStopAtTheLimit() {
    applyVersion(
        1,
        "features: {%s}, derived: {%s}"
            .formatted(FIRST_NOTE.formatted(0), repeatEntry("copy%d: first0", COPY_COUNT)));
    assertRefusedBeforeItIsBuilt();
  }

  @Test
  void storedFeaturesStopAtTheLimit() {
    applyVersion(1, "features: {%s}".formatted(repeatEntry(FIRST_NOTE, COPY_COUNT)));
    assertRefusedBeforeItIsBuilt();
  }

  @Test
  void unusedFeaturesOfAReusedGroupDoNotCount() {
    applyVersion(1, "features: {%s}".formatted(repeatEntry(FIRST_NOTE, 70)));
    applyVersion(2, "features: {%s}".formatted(repeatEntry(FIRST_NOTE, 40)));

    assertThat(fixture.cluster.getNewestMetadata().catalog().groups()).hasSize(1);
    assertThat(readVersion(2).features().getValue("first39")).isEqualTo(NOTE);
  }

  @Test
  void oversizedReadsOfOneFrameDoNotStallTheEventLoop() {
    applyVersion(1, "features: {%s}".formatted(repeatEntry(FIRST_NOTE, 70)));
    assertThat(readVersion(1).error()).contains("exceed the limit of");
    SimulatedProcess process = fixture.cluster.findProcess(1);
    List<Response> responses = new ArrayList<>();
    for (int id = 0; id < 20; id++) {
      process
          .getNode()
          .onClientRequest(
              new Request.Read(id, 0, "notes", 1, new byte[] {'c'}, 0, false, 1000),
              responses::add);
    }

    process
        .getNode()
        .onClientRequest(
            new Request.Read(20, 0, "notes", 1, new byte[] {'d'}, 0, false, 1000), responses::add);
    fixture.waitUntil(() -> responses.removeIf(Response.Context.class::isInstance));
    assertThat(responses).hasSizeLessThan(5);
    fixture.waitUntil(() -> responses.size() == 20);
    assertThat(responses)
        .extracting(response -> ((Response.Failure) response).code())
        .containsOnly(ErrorCode.INVALID_REQUEST, ErrorCode.OVERLOADED);
  }

  @Test
  void costlyReadsWithSmallAnswersDoNotStallTheEventLoop() {
    applyVersion(1, "features: {total: {stream: payments, function: count, window: 1h}}");
    assertThat(readVersion(1).features().getValue("total")).isEqualTo(1L);
    SimulatedProcess process = fixture.cluster.findProcess(1);
    List<Response> responses = new ArrayList<>();
    process.getClock().setReadingNanos(300_000);
    process.getClock().setSliceCpuNanos(20_000_000);

    for (int id = 0; id <= 20; id++) {
      byte[] key = {(byte) (id < 20 ? 'c' : 'd')};
      process
          .getNode()
          .onClientRequest(
              new Request.Read(id, 0, "notes", 1, key, 0, false, 5000), responses::add);
    }

    fixture.waitUntil(() -> responses.stream().anyMatch(response -> response.requestId() == 20));
    process.getClock().setReadingNanos(0);
    assertThat(responses).hasSizeLessThan(10);
    fixture.waitUntil(() -> responses.size() == 21);
    assertThat(responses).hasOnlyElementsOfType(Response.Context.class);
  }

  @Test
  void costlyReadsUseTheIdleTimeOfTheEventLoop() {
    applyVersion(1, "features: {total: {stream: payments, function: count, window: 1h}}");
    assertThat(readVersion(1).features().getValue("total")).isEqualTo(1L);
    SimulatedProcess process = fixture.cluster.findProcess(1);
    List<Response> responses = new ArrayList<>();
    process.getClock().setReadingNanos(300_000);
    process.getClock().setSliceCpuNanos(20_000_000);

    // They need 800 ms of CPU time, and a quarter of their timeout is 250 ms.
    for (int id = 0; id < 40; id++) {
      process
          .getNode()
          .onClientRequest(
              new Request.Read(id, 0, "notes", 1, new byte[] {'c'}, 0, false, 1000),
              responses::add);
    }

    fixture.waitUntil(() -> responses.size() >= 3);
    process.getClock().setReadingNanos(0);
    fixture.waitUntil(() -> responses.size() == 40);
    assertThat(responses).hasOnlyElementsOfType(Response.Context.class);
  }

  private void assertRefusedBeforeItIsBuilt() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    // It measures the first read, since later ones reuse its buffer.
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    Response response =
        fixture.sendRequest(
            1, new Request.Read(1, 0, "notes", 1, new byte[] {'c'}, 0, false, 1000));

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan((long) COPY_COUNT * NOTE.length());
    assertThat(((Response.Failure) response).code()).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(readVersion(1).error()).contains("exceed the limit of");
  }

  private ReadResult readVersion(int version) {
    return fixture.readKey(fixture.connectClient(), new KeyRead("notes", version, "c"));
  }

  private void applyVersion(int version, String entries) {
    fixture.applyPipeline(
        1, "views: {notes: {version: %d, entity: card, %s}}".formatted(version, entries));
    fixture.waitUntilReady("notes", version);
  }

  private static String repeatEntry(String format, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> format.formatted(index))
        .collect(Collectors.joining(", "));
  }
}
