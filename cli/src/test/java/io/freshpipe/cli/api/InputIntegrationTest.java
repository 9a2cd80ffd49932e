package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.api.ClusterFixture.Answer;
import io.freshpipe.cli.api.ClusterFixture.CommandResult;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class InputIntegrationTest extends SharedClusterTest {
  private final long eventTime = System.currentTimeMillis() - 60_000;

  @Test
  void httpAndCsvStoreTheSameEventAndReportAConflictingCopy() throws Exception {
    fixture.writePayments(
        "{\"eventId\":7,\"EventTime\":%d,\"cardId\":4711,\"device_id\":\"\",\"Amount\":\"5\",\"status\":\"\"}"
            .formatted(eventTime));

    CommandResult copy = importRow("7,%d,4711,,5,\"\"");
    assertThat(copy.exitCode()).isZero();
    assertThat(copy.output()).contains("0 accepted, 1 already present");

    CommandResult correction = importRow("7,%d,4711,d-1,5,\"\"");
    assertThat(correction.exitCode()).isEqualTo(1);
    assertThat(correction.output()).contains("1 added for only some keys, 0 already present");
    assertThat(correction.errors()).contains("line 2: CONFLICT");

    Answer reversal = postEvent(createPayment("7", eventTime, "4711").put("amount", -5));
    assertThat(reversal.json().at("/results/0/conflict").asBoolean()).isTrue();
  }

  @Test
  @Order(Integer.MAX_VALUE - 1) // It leaves a link cut.
  void writesContinueWhileTheLinkToALeaderIsCut() throws Exception {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () ->
                fixture
                    .callRoute(3, "GET", "/v1/status", "")
                    .json()
                    .path("partitions")
                    .findValuesAsString("leader")
                    .contains("2"));
    fixture.callRoute(
        1, "POST", "/v1/faults", "{\"stage\":\"network\",\"peers\":[2],\"duration_ms\":60000}");
    Object[] events =
        IntStream.range(0, 100).mapToObj(i -> createPayment("a", eventTime, "cut-" + i)).toArray();

    assertThat(fixture.writePayments(events)).hasSize(100).doesNotContain("UNKNOWN", "REJECTED");
  }

  @Test
  @Order(Integer.MAX_VALUE) // It leaves node 1 isolated.
  void unknownEventMakesTheStatus503() throws Exception {
    fixture.callRoute(
        1, "POST", "/v1/faults", "{\"stage\":\"network\",\"peers\":[2,3],\"duration_ms\":60000}");
    Answer answer = postEvent(createPayment("lost", eventTime, "isolated"));
    assertThat(answer.status()).isEqualTo(503);
    assertThat(answer.json().at("/results/0/status").asString()).isEqualTo("UNKNOWN");
  }

  private CommandResult importRow(String rowFormat) throws Exception {
    String text =
        "event_id,event_time,card_id,device_id,amount,status\n" + rowFormat.formatted(eventTime);
    return fixture.runCommand("backfill", "payments", fixture.writeFile("row.csv", text));
  }

  private static Answer postEvent(Object event) throws Exception {
    return fixture.callRoute(1, "POST", "/v1/streams/payments/events", event.toString());
  }

  @Test
  void fileThatIsOpenedAfterAnApplyKeepsTheNewField(@TempDir Path directory) throws Exception {
    String pipeline =
        "streams: {fees: {retention: 1d, fields: {card_id: string%s}, keys: {card: card_id}}}\n"
            + "views: {%s: {version: 1, entity: card, features: {total: {stream: fees, window: 1d, function: %s}}}}";
    fixture.runSuccessfully(
        "apply", fixture.writeFile("fees.yaml", pipeline.formatted("", "rows", "count")), "--wait");
    long eventTime = System.currentTimeMillis() - 60_000;
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    String file =
        fixture.writeFile(
            "fee.jsonl", createPayment("last", eventTime, "f").put("fee", 7).toString());
    var backfill =
        new FutureTask<>(() -> fixture.runSuccessfully("backfill", "fees", pipe.toString(), file));
    Thread.ofPlatform().daemon().start(backfill);

    try (Writer writer = Files.newBufferedWriter(pipe)) {
      fixture.runSuccessfully(
          "apply",
          fixture.writeFile(
              "fees.yaml", pipeline.formatted(", fee: long", "sums", "sum, value: fee")),
          "--wait");
      writer.write(createPayment("first", eventTime, "f") + "\n");
    }
    backfill.get();

    assertThat(readTotal("sums")).isEqualTo(7);
  }

  private static long readTotal(String view) throws Exception {
    return fixture
        .callRoute(
            1,
            "POST",
            "/v1/context",
            "{\"timeout_ms\":20000,\"reads\":[{\"view\":\"" + view + "\",\"key\":\"f\"}]}")
        .json()
        .at("/results/0/features/total")
        .asLong(0);
  }
}
