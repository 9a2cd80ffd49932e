package io.freshpipe.cli.admin;

import io.freshpipe.cli.error.CommandException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Erases one key, or those of a file. */
@Command(
    name = "erase",
    description =
        "Deletes a key's events and rows, and replaces it by a surrogate under other entities.",
    footer = {
      "%nExamples:",
      "  freshpipe erase card c-17 --wait",
      "  freshpipe erase card --keys-file closed-cards.txt"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class EraseCommand implements Callable<Integer> {
  private static final String PATH = "/v1/erasures";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Pattern KEY_INDEX_PATTERN = Pattern.compile("keys\\[(\\d+)]: (.*)");

  /** A request must end within its timeout, although each key needs the object store. */
  private static final int MAX_REQUEST_KEY_COUNT = 1000;

  /** With JSON's escapes and UTF-8, the body stays within the route's limit of 2 MiB. */
  private static final int TARGET_REQUEST_CHARACTER_COUNT = 256 << 10;

  @Mixin private ClientOptions options;
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "ENTITY", description = "A name under a stream's 'keys'.")
  private String entity;

  @Parameters(index = "1", arity = "0..1", paramLabel = "KEY", description = "The key to erase.")
  private @Nullable String key;

  @Option(
      names = "--keys-file",
      paramLabel = "FILE",
      description = "A text file with one key on each line and no header, in place of KEY.")
  private @Nullable Path keysFile;

  @Option(
      names = "--wait",
      description =
          "Rewrites history and rows now, instead of in the daily batch, and returns once no node's file and no current object has the key. That needs every node.")
  private boolean waits;

  @Override
  public Integer call() throws InterruptedException {
    if ((key == null) == (keysFile == null)) {
      throw new ParameterException(spec.commandLine(), "pass either KEY or --keys-file");
    }
    List<KeyFile.Line> lines = keysFile == null ? List.of() : KeyFile.readKeys(keysFile);
    try (ApiClient api = options.createApiClient()) {
      JsonNode erasure = key == null ? eraseLines(api, lines) : sendRequest(api, "key", key, waits);
      long id = erasure.path("erasure_id").asLong();
      if (waits) {
        ((ObjectNode) erasure).set("state", waitUntilComplete(api, erasure).path("state"));
      }
      String scope = erasure.has("entities") ? " under " + erasure.path("entities") : "";
      String state = erasure.path("state").asString();
      String subject = lines.size() > 1 ? lines.size() + " keys are" : "the key is";
      options.printResult(
          erasure, () -> "%s erased%s; erasure %d is %s".formatted(subject, scope, id, state));
      return 0;
    }
  }

  /** Returns the last erasure, with the count of all keys. */
  private JsonNode eraseLines(ApiClient api, List<KeyFile.Line> lines) {
    int start = 0;
    while (true) {
      List<KeyFile.Line> requestLines = selectRequestLines(lines.subList(start, lines.size()));
      boolean isLast = start + requestLines.size() == lines.size();
      try {
        List<String> keys = requestLines.stream().map(KeyFile.Line::key).toList();
        JsonNode erasure = sendRequest(api, "keys", keys, waits && isLast);
        if (isLast) {
          return ((ObjectNode) erasure).put("key_count", lines.size());
        }
      } catch (CommandException e) {
        throw new CommandException(describeFailure(e, requestLines, start), e);
      }
      start += requestLines.size();
    }
  }

  private static List<KeyFile.Line> selectRequestLines(List<KeyFile.Line> lines) {
    int count = 0;
    for (int characterCount = 0;
        count < Math.min(lines.size(), MAX_REQUEST_KEY_COUNT)
            && characterCount < TARGET_REQUEST_CHARACTER_COUNT;
        count++) {
      characterCount += lines.get(count).key().length();
    }
    return lines.subList(0, count);
  }

  private static String describeFailure(
      CommandException failure, List<KeyFile.Line> requestLines, int erasedCount) {
    String message = String.valueOf(failure.getMessage());
    Matcher invalidKey = KEY_INDEX_PATTERN.matcher(message);
    if (invalidKey.matches()) {
      int lineNumber = requestLines.get(Integer.parseInt(invalidKey.group(1))).number();
      message = "line " + lineNumber + ": " + invalidKey.group(2);
    }
    return erasedCount == 0
        ? message
        : "%s; the %d keys before line %d are erased, so repeat the command from there"
            .formatted(message, erasedCount, requestLines.getFirst().number());
  }

  private JsonNode sendRequest(ApiClient api, String property, Object value, boolean isUrgent) {
    return api.callRoute(
        "POST",
        PATH,
        JsonMapper.shared()
            .writeValueAsBytes(Map.of("entity", entity, property, value, "urgent", isUrgent)));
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
