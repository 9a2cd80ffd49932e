package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.message.Handshake;
import java.io.DataInputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Lookups on node processes, through HTTP and the commands. */
class LookupIntegrationTest extends SharedClusterTest {
  private static final String PIPELINE =
      """
      tables:
        NAME_bins: {key: bin, fields: {bin: long, country: string}}
      streams:
        NAME:
          retention: 1d
          fields: {card: string, country: string}
          keys: {card: card}
          lookups: {country: {table: NAME_bins, key: "substring(card, 1, 2)", field: country}}
      views:
        NAME:
          version: 1
          entity: card
          request: {country: string}
          features: {french: {stream: NAME, function: count, window: 1h, where: "country = 'FR'"}}
          derived: {is_french: "request.country = 'FR'"}
      """;

  @Test
  void trainingRowsEqualTheDecisionsAlthoughTheRowHasChanged() throws Exception {
    applyPipeline("orders");
    List<String> served = new ArrayList<>();
    for (String country : List.of("FR", "FR", "DE", "FR")) {
      writeCountry("orders", country);
      JsonNode decision =
          fixture
              .callRoute(
                  2,
                  "POST",
                  "/v1/context",
                  "{\"write\": {\"stream\": \"orders\", \"event\": %s}, \"reads\": [{\"view\": \"orders\"}], \"timeout_ms\": 20000}"
                      .formatted(formatEvent("e-" + served.size())))
              .json();
      assertThat(decision.at("/write/lookups/country/status").asString())
          .as("%s", decision)
          .isEqualTo("FRESH");
      served.add(
          decision.at("/results/0/features/french")
              + ","
              + decision.at("/results/0/features/is_french"));
    }

    assertThat(served).containsExactly("0,true", "1,true", "2,false", "2,true");
    Path output = Path.of(fixture.writeFile("training.jsonl", ""));
    Files.delete(output);
    fixture.runSuccessfully(
        "training-set", "orders", "--view", "orders", "--output", output.toString());
    assertThat(Files.readAllLines(output))
        .map(JsonMapper.shared()::readTree)
        .map(row -> row.path("orders__french") + "," + row.path("orders__is_french"))
        .isEqualTo(served);
  }

  @Test
  void trainingRowMarksAFeatureWhoseWindowPrecedesItsLookup() throws Exception {
    String stream =
        "streams: {earlier: {retention: 1d, fields: {card: string}, keys: {card: card}}}";
    fixture.runSuccessfully("apply", fixture.writeFile("earlier.yaml", stream), "--wait");
    fixture.callRoute(1, "POST", "/v1/streams/earlier/events", formatEvent("a"));
    applyPipeline("earlier");
    fixture.callRoute(1, "POST", "/v1/streams/earlier/events", formatEvent("b"));
    Path output = Path.of(fixture.writeFile("marked.jsonl", ""));
    Files.delete(output);

    fixture.runSuccessfully(
        "training-set", "earlier", "--view", "earlier", "--output", output.toString());

    assertThat(Files.readAllLines(output))
        .hasSize(2)
        .allMatch(
            line ->
                JsonMapper.shared()
                    .readTree(line)
                    .path("incomplete_features")
                    .toString()
                    .contains("earlier__french"));
  }

  @Test
  void retryWithAnotherLookupIsExportedOnce() throws Exception {
    String pipeline =
        PIPELINE
            .replace("NAME", "retried")
            .replace("{card: string,", "{card: string, device: string,")
            .replace("{card: card}", "{card: card, device: device}");
    fixture.runSuccessfully("apply", fixture.writeFile("retried.yaml", pipeline), "--wait");
    Map<String, Object> event =
        Map.of(
            "event_id",
            "a",
            "event_time",
            System.currentTimeMillis(),
            "card",
            "4111",
            "device",
            "d");
    for (String entity : List.of("device", "card")) {
      writeCountry("retried", entity.equals("card") ? "FR" : "DE");
      try (FreshpipeClient client =
          FreshpipeClient.builder()
              .bootstrap(fixture.getCluster().getNode(1).httpUrl())
              .connect()) {
        EncodedEvent part = client.encode("retried", event).selectEntity(entity);
        assertThat(client.write(part).join().isAcknowledged()).isTrue();
      }
    }
    Path output = Path.of(fixture.writeFile("retried.jsonl", ""));
    Files.delete(output);

    fixture.runSuccessfully("export", "retried", "--output", output.toString());

    assertThat(Files.readAllLines(output))
        .singleElement()
        .asString()
        .contains("\"country\":\"FR\"");
  }

  @Test
  void backfillOfAnExportKeepsItsValuesAndFailures() throws Exception {
    applyPipeline("exported");
    applyPipeline("imported");
    writeCountry("exported", "FR");
    writeCountry("imported", "DE");
    JsonNode result =
        fixture
            .callRoute(1, "POST", "/v1/streams/exported/events", formatEvent("a"))
            .json()
            .at("/results/0");
    assertThat(result.at("/lookups/country/staleness_bound_ms").asLong()).isBetween(1L, 2000L);
    String file = fixture.writeFile("events.jsonl", "");
    Files.delete(Path.of(file));
    fixture.runSuccessfully("export", "exported", "--output", file);
    assertThat(Path.of(file)).content().contains("\"country\":\"FR\"", "\"country_failed\":false");
    String failed =
        fixture.writeFile(
            "failed.jsonl", formatEvent("b").replace("}", ", \"country_failed\": true}"));

    fixture.runSuccessfully("backfill", "imported", file, failed);

    JsonNode answer =
        fixture
            .callRoute(
                1,
                "POST",
                "/v1/context",
                "{\"reads\": [{\"view\": \"imported\", \"key\": \"4111\"}], \"timeout_ms\": 20000}")
            .json()
            .at("/results/0");
    assertThat(answer.at("/features/french").asLong()).as("%s", answer).isEqualTo(1);
    assertThat(answer.path("incomplete_features").toString()).contains("french");
  }

  @Test
  void newLookupNeedsForceWhileAnEarlierJavaClientIsConnected() throws Exception {
    String stream =
        "streams: {legacy: {retention: 1d, fields: {card: string}, keys: {card: card}}}";
    fixture.runSuccessfully("apply", fixture.writeFile("stream.yaml", stream), "--wait");
    URI address = URI.create("tcp://" + fixture.getCluster().getNode(1).clientAddress());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      // The first frame of a 0.4.0 client without a token.
      socket.getOutputStream().write(HexFormat.of().parseHex("0000000b4652455348504950030003"));
      DataInputStream input = new DataInputStream(socket.getInputStream());
      assertThat(Handshake.readReply(new ByteReader(input.readNBytes(input.readInt())))).isNull();

      var result =
          fixture.runCommand(
              "apply", fixture.writeFile("legacy.yaml", PIPELINE.replace("NAME", "legacy")));

      assertThat(result.exitCode()).isNotZero();
      assertThat(result.errors())
          .contains("Java client", socket.getLocalPort() + " (token", "--force");
    }
    await()
        .untilAsserted(
            () ->
                assertThat(
                        fixture
                            .runCommand(
                                "apply",
                                fixture.writeFile(
                                    "legacy.yaml", PIPELINE.replace("NAME", "legacy")))
                            .exitCode())
                    .isZero());
  }

  private static void applyPipeline(String name) throws Exception {
    fixture.runSuccessfully(
        "apply", fixture.writeFile(name + ".yaml", PIPELINE.replace("NAME", name)), "--wait");
  }

  private static void writeCountry(String name, String country) throws Exception {
    assertThat(
            fixture
                .callRoute(
                    1,
                    "POST",
                    "/v1/tables/" + name + "_bins/rows",
                    "{\"bin\": 41, \"country\": \"" + country + "\"}")
                .status())
        .isEqualTo(200);
  }

  private static String formatEvent(String id) {
    return "{\"event_id\": \"%s\", \"event_time\": %d, \"card\": \"4111\"}"
        .formatted(id, System.currentTimeMillis());
  }
}
