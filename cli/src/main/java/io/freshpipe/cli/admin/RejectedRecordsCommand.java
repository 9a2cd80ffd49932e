package io.freshpipe.cli.admin;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists and removes a stream's invalid Kafka records. */
@Command(
    name = "rejected",
    description = "Lists a stream's invalid Kafka records, with their reasons.",
    footer = {
      "%nExamples:",
      "  freshpipe rejected payments",
      "  freshpipe rejected payments --json --clear > rejected.json"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RejectedRecordsCommand implements Runnable {
  @Mixin private ClientOptions options;

  @Parameters(paramLabel = "STREAM", description = "The stream's name.")
  private String stream;

  @Option(names = "--clear", description = "Removes the records after it has listed them.")
  private boolean shouldClear;

  @Override
  public void run() {
    String path = "/v1/streams/" + ApiClient.encodePathSegment(stream) + "/rejected";
    try (ApiClient api = options.createApiClient()) {
      ArrayNode records = JsonMapper.shared().createArrayNode();
      ObjectNode page;
      do {
        page = (ObjectNode) api.getJson(path + "?after_id=" + getLastId(records));
        page.path("records").forEach(records::add);
      } while (page.path("has_more").asBoolean());
      options.printResult(page.set("records", records), () -> formatRecords(records));
      if (shouldClear) {
        api.callRoute(
            "DELETE", path + "?through_id=" + getLastId(records) + "&max_count=" + records.size());
        options
            .getErr()
            .println("Rejected records removed: " + TextFormats.formatCount(records.size()));
      }
    }
  }

  private static long getLastId(ArrayNode records) {
    return records.isEmpty() ? 0 : records.get(records.size() - 1).path("id").asLong();
  }

  private String formatRecords(ArrayNode records) {
    StringBuilder text = new StringBuilder();
    for (JsonNode record : records) {
      text.append(
          "%s  client %s: %s\n  %s\n"
              .formatted(
                  Instant.ofEpochMilli(record.path("rejected_at").asLong()),
                  maskControlCharacters(record.path("client_id")),
                  maskControlCharacters(record.path("reason")),
                  maskControlCharacters(record.path("value"))));
      String value = record.path("value").asString();
      // Masking or the locale's encoding can alter any other character, and this is the only copy.
      if (shouldClear && !value.matches("\\p{Print}*")) {
        String encoded = Base64.getEncoder().encodeToString(value.getBytes(StandardCharsets.UTF_8));
        text.append("  base64: %s\n".formatted(record.path("value_base64").asString(encoded)));
      }
    }
    return text
        + "Rejected records of stream "
        + stream
        + ": "
        + TextFormats.formatCount(records.size());
  }

  /** Keeps a producer's text from controlling the terminal. */
  private static String maskControlCharacters(JsonNode text) {
    return text.asString().replaceAll("\\s", " ").replaceAll("\\p{C}", "?");
  }
}
