package io.freshpipe.cli.admin;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Erases one key. */
@Command(
    name = "erase",
    description =
        "Deletes a key's events and rows, and replaces it by a surrogate under other entities.",
    footer = {"%nExample:", "  freshpipe erase card c-17 --wait"})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class EraseCommand implements Callable<Integer> {
  private static final String PATH = "/v1/erasures";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Mixin private ClientOptions options;

  @Parameters(index = "0", paramLabel = "ENTITY", description = "A name under a stream's 'keys'.")
  private String entity;

  @Parameters(index = "1", paramLabel = "KEY", description = "The key to erase.")
  private String key;

  @Option(
      names = "--wait",
      description =
          "Rewrites history and rows now, instead of in the daily batch, and returns once no node's file and no current object has the key. That needs every node.")
  private boolean waits;

  @Override
  public Integer call() throws InterruptedException {
    try (ApiClient api = options.createApiClient()) {
      JsonNode erasure =
          api.callRoute(
              "POST",
              PATH,
              JsonMapper.shared()
                  .writeValueAsBytes(Map.of("entity", entity, "key", key, "urgent", waits)));
      long id = erasure.path("erasure_id").asLong();
      if (waits) {
        ((ObjectNode) erasure).set("state", waitUntilComplete(api, erasure).path("state"));
      }
      String scope = erasure.has("entities") ? " under " + erasure.path("entities") : "";
      String state = erasure.path("state").asString();
      options.printResult(
          erasure, () -> "the key is erased%s; erasure %d is %s".formatted(scope, id, state));
      return 0;
    }
  }

  /** Returns the last state of {@code erasure}. */
  static JsonNode waitUntilComplete(ApiClient api, JsonNode erasure) throws InterruptedException {
    while (!erasure.path("state").asString().equals("COMPLETE")) {
      Thread.sleep(POLL_INTERVAL);
      erasure = api.getJson(PATH + "/" + erasure.path("erasure_id").asLong());
    }
    return erasure;
  }
}
