package io.freshpipe.cli.admin;

import io.freshpipe.cli.error.CommandException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Polls a status route, and outlasts a restart of the node or an election of the metadata leader.
 */
final class StatusPoller {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(60);

  private StatusPoller() {}

  /** Returns the first answer of the metadata leader that satisfies {@code isDone}. */
  static JsonNode pollUntil(ApiClient api, String path, Predicate<JsonNode> isDone)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long lastAnswerNanos = startNanos;
    while (true) {
      JsonNode status = null;
      String problem;
      try {
        status = api.getJson(path);
        problem = status.path("warning").stringValue(null);
      } catch (CommandException e) {
        problem = e.getMessage();
      }
      if (status != null && problem == null) {
        if (isDone.test(status)) {
          return status;
        }
        lastAnswerNanos = System.nanoTime();
      } else if (System.nanoTime() - lastAnswerNanos > MAX_OUTAGE.toNanos()) {
        throw new CommandException(
            "stopped waiting after "
                + MAX_OUTAGE.toSeconds()
                + " s with no status; the operation continues in the cluster: "
                + problem);
      }
      TimeUnit.NANOSECONDS.sleep(
          Math.clamp(
              (System.nanoTime() - startNanos) / 10,
              MIN_INTERVAL.toNanos(),
              MAX_INTERVAL.toNanos()));
    }
  }
}
