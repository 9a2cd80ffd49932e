package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.api.ClusterFixture.CommandResult;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

@Timeout(120)
final class CommandsIntegrationTest extends SharedClusterTest {
  private static final String HEADER = "event_id,event_time,card_id,amount,status\n";

  private final long now = System.currentTimeMillis();

  @Test
  void backfillCountsOnceAndKeepsNewerLiveValue() throws Exception {
    fixture.writePayments(createPayment("live", now, "imported").put("status", "live"));
    StringBuilder rows = new StringBuilder(HEADER);
    for (int index = 0; index < 10_000; index++) {
      rows.append("b-%d,%d,imported,%d,old\n".formatted(index, now - 3_600_000 + index, index));
    }
    String csv = fixture.writeFile("old.csv", rows.toString());
    String jsonLines =
        fixture.writeFile(
            "tie.jsonl", createPayment("tie", now, "imported").put("status", "tie") + "\n");

    assertThat(fixture.runSuccessfully("backfill", "payments", csv, "--dry-run").output())
        .contains("10,000 valid");
    assertThat(fixture.readFeatures("imported").path("count_1d").asInt()).isEqualTo(1);
    assertThat(fixture.runSuccessfully("backfill", "payments", csv).output())
        .contains("10,000 accepted");
    assertThat(fixture.runSuccessfully("backfill", "payments", csv, jsonLines).output())
        .contains("1 accepted, 10,000 already present");

    JsonNode features = fixture.readFeatures("imported");
    assertThat(features.path("count_1d").asInt()).isEqualTo(10_002);
    assertThat(features.path("max_amount").asInt()).isEqualTo(9999);
    assertThat(features.path("last_status").asString()).isEqualTo("live");
  }

  @Test
  void backfillListsRejectedRowsAndImportsTheRest() throws Exception {
    long nextYear = now + Duration.ofDays(365).toMillis();
    String noHeader = fixture.writeFile("no-header.csv", "r-0,1,partial,1,x\n");
    String file =
        fixture.writeFile(
            "partial.csv",
            HEADER
                + "r-1,%d,partial,1,future\nr-2,%d,partial,abc,\nr-3,%d,partial,,past\n"
                    .formatted(nextYear, now - 1000, now - 1000));

    CommandResult dryRun =
        fixture.runCommand("backfill", "payments", noHeader, file, "--dry-run", "--json");
    CommandResult result = fixture.runCommand("backfill", "payments", noHeader, file, "--json");

    assertThat(List.of(dryRun, result))
        .allSatisfy(
            run -> {
              assertThat(run.exitCode()).isEqualTo(1);
              assertThat(run.parseJson().path("rejected").findValuesAsString("line"))
                  .containsExactly("2", "3");
              assertThat(run.errors())
                  .contains(
                      file + ": line 2: REJECTED",
                      file + ": line 3: REJECTED: amount is 'abc'",
                      "error: " + noHeader);
            });
    fixture.writePayments(createPayment("r-4", now, "partial").put("status", "today"));
    assertThat(fixture.runSuccessfully("get", "cards", "partial").output())
        .contains("FRESH")
        .containsPattern("count_1d +2\n")
        .containsPattern("last_status +\"today\"");
  }

  @Test
  void timeZoneAppliesToAnEventTimeThatIsAStringField() throws Exception {
    String pipeline =
        """
        streams:
          logins:
            {retention: 1d, event_time_field: at, fields: {user: string, at: string}, keys: {user: user}}
        views:
          logins:
            version: 1
            entity: user
            features:
              text: {stream: logins, function: last, value: at}
              time: {stream: logins, function: last, value: event_time}
        """;
    fixture.runSuccessfully("apply", fixture.writeFile("logins.yaml", pipeline), "--wait");
    String text =
        Instant.ofEpochMilli(now).atZone(ZoneId.of("Asia/Tokyo")).toLocalDateTime().toString();
    String file = fixture.writeFile("logins.csv", "event_id,at,user\nl-1," + text + ",u\n");

    fixture.runSuccessfully("backfill", "logins", file, "--time-zone", "Asia/Tokyo");

    JsonNode features =
        fixture
            .runSuccessfully("get", "logins", "u", "--json")
            .parseJson()
            .at("/results/0/features");
    assertThat(features.path("text").asString()).isEqualTo(text);
    assertThat(features.path("time").asLong()).isEqualTo(now);
  }

  @Test
  void twoVersionsAreReadableUntilOneIsDropped() throws Exception {
    fixture.writePayments(
        createPayment("v-1", now - Duration.ofHours(3).toMillis(), "versioned"),
        createPayment("v-2", now, "versioned"));
    fixture.runSuccessfully("apply", writeView("windows", 1, "1h"), "--wait");
    assertThat(
            fixture
                .runSuccessfully("apply", writeView("windows", 2, "1d"), "--wait", "--json")
                .parseJson()
                .at("/views/0/state")
                .asString())
        .isEqualTo("READY");

    assertThat(readCount("windows", "versioned")).isEqualTo(1);
    assertThat(readCount("windows", "versioned", "--version", "2")).isEqualTo(2);
    assertFailure(fixture.runCommand("apply", writeView("windows", 2, "2d")), "version 2");
    assertFailure(fixture.runCommand("drop", "windows", "1"), "active");

    fixture.runSuccessfully("promote", "windows", "2");
    assertThat(readCount("windows", "versioned")).isEqualTo(2);
    assertThat(readCount("windows", "versioned", "--version", "1")).isEqualTo(1);
    fixture.runSuccessfully("drop", "windows", "1");
    assertFailure(fixture.runCommand("get", "windows", "versioned", "--version", "1"), "windows");
  }

  @Test
  void replayCanBePausedResumedAndCancelled() throws Exception {
    fixture.writePayments(
        IntStream.range(0, 5000)
            .mapToObj(index -> createPayment("p-" + index, now, "paced-" + index))
            .toArray());
    fixture.runSuccessfully("apply", writeView("paced", 1, "1d"), "--max-rate", "1");

    fixture.runSuccessfully("replay", "pause", "paced", "1");
    assertThat(fixture.runSuccessfully("replay", "status").output())
        .containsPattern("paced +1 +PAUSED");
    assertFailure(fixture.runCommand("get", "paced", "paced-1"), "REFUSED");
    fixture.runSuccessfully("replay", "resume", "paced", "1");
    assertThat(fixture.runSuccessfully("status").output())
        .containsPattern("paced +1 +REPLAYING")
        .contains("of 6 partitions");
    fixture.runSuccessfully("replay", "cancel", "paced", "1");
    assertThat(
            fixture
                .runSuccessfully("replay", "status", "--json")
                .parseJson()
                .findValuesAsString("name"))
        .contains("cards")
        .doesNotContain("paced");
  }

  @Test
  void failuresNameTheirCause() throws Exception {
    assertFailure(fixture.runCommand("apply", "missing.yaml"), "missing.yaml: no such file");
    assertFailure(
        fixture.runCommand("backfill", "payments", "missing.csv"), "missing.csv: no such file");
    assertFailure(
        fixture.runCommand("backfill", "paymnets", fixture.writeFile("empty.csv", HEADER)),
        "unknown stream 'paymnets'");
    assertFailure(fixture.runCommand("drain", "9"), "node 9");
    assertFailure(fixture.runCommand("recover", "blocked", "--trust-disk"), "no blocked replica");
  }

  private static void assertFailure(CommandResult result, String expectedError) {
    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
    assertThat(result.errors()).contains(expectedError);
    assertThat(result.output()).isEmpty();
  }

  private static String writeView(String name, int version, String window) throws IOException {
    return fixture.writeFile(
        "view.yaml",
        "views: {%s: {version: %d, entity: card, features: {total: {stream: payments, function: count, window: %s}}}}"
            .formatted(name, version, window));
  }

  private static int readCount(String view, String key, String... options) throws IOException {
    String[] arguments =
        Stream.concat(Stream.of("get", view, key, "--json"), Stream.of(options))
            .toArray(String[]::new);
    return fixture.runSuccessfully(arguments).parseJson().at("/results/0/features/total").asInt();
  }
}
