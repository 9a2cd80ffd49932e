package io.freshpipe.cli.admin;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.core.metadata.cluster.AdminResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Applies a pipeline file. */
@Command(
    name = "apply",
    description = {
      "Adds the streams, fields and view versions of a pipeline file.",
      "It removes nothing. A new version replays retained history."
    },
    footer = {
      "%nExamples:",
      "  freshpipe apply pipeline.yaml --wait",
      "  freshpipe apply pipeline-v2.yaml --max-rate 50000"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ApplyCommand implements Callable<Integer> {
  private static final int MAX_ATTEMPT_COUNT = 30;

  @Mixin private ClientOptions options;

  @Parameters(paramLabel = "FILE", description = "The pipeline file, in YAML.")
  private Path file;

  @Option(names = "--wait", description = "Returns when every version in the file is READY.")
  private boolean shouldWait;

  @Option(
      names = "--max-rate",
      paramLabel = "N",
      description = "Caps each new replay at N events a second.")
  private @Nullable Long maxRate;

  @Option(
      names = "--rebuild",
      description = "Replays every feature of a new version, instead of reusing unchanged ones.")
  private boolean shouldRebuild;

  @Option(
      names = "--force",
      description = "Allows a change that deletes events, such as a shorter retention.")
  private boolean isForced;

  @Option(
      names = "--dry-run",
      description =
          "Prints the changes, the reused features and what would be replayed. Changes nothing.")
  private boolean isDryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.isDirectory(file)) {
      throw new CommandException(file + ": is a directory; expected a pipeline file");
    }
    byte[] yaml = Files.readAllBytes(file);
    try (ApiClient api = options.createApiClient()) {
      ObjectNode result =
          (ObjectNode)
              sendFile(
                  api,
                  "/v1/pipeline?rebuild="
                      + shouldRebuild
                      + "&force="
                      + isForced
                      + "&dry_run="
                      + isDryRun
                      + (maxRate == null ? "" : "&max_rate=" + maxRate),
                  yaml);
      if (!options.isJson()) {
        options.printResult(result, () -> formatChanges(result));
      }
      if (shouldWait && !isDryRun) {
        List<ViewProgress> views = waitUntilReady(api, result.path("views"));
        result.putArray("views").addAll(views.stream().map(ViewProgress::view).toList());
        if (!options.isJson()) {
          views.forEach(view -> options.printResult(result, () -> view.formatName() + " is READY"));
        }
      }
      if (options.isJson()) {
        options.printMessage(result);
      }
    }
    return 0;
  }

  /** Resends the file while it is being checked. The metadata leader keeps its progress. */
  static JsonNode sendFile(ApiClient api, String path, byte[] yaml) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return api.callRoute("POST", path, yaml);
      } catch (CommandException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT
            || !AdminResult.CHECK_IN_PROGRESS_MESSAGE.equals(e.getMessage())) {
          throw e;
        }
      }
    }
  }

  private String formatChanges(JsonNode result) {
    JsonNode changes = result.path("changes");
    return changes.isEmpty()
        ? result.path("message").asString()
        : String.join("\n", changes.valueStream().map(JsonNode::asString).toList())
            + (isDryRun ? "\n" + result.path("message").asString() : "");
  }

  private List<ViewProgress> waitUntilReady(ApiClient api, JsonNode versions)
      throws InterruptedException {
    try (ProgressLine progress = new ProgressLine(options.getErr())) {
      JsonNode finalStatus =
          StatusPoller.pollUntil(
              api,
              "/v1/views",
              status -> {
                List<ViewProgress> pending =
                    selectViews(status, versions).stream()
                        .filter(view -> !view.getState().equals("READY"))
                        .toList();
                pending.stream()
                    .min(Comparator.comparingDouble(ViewProgress::getFraction))
                    .ifPresent(
                        slowest ->
                            progress.showProgress(
                                slowest.getFraction(),
                                () ->
                                    slowest.formatLine()
                                        + (pending.size() > 1
                                            ? " (and " + (pending.size() - 1) + " more)"
                                            : "")));
                return pending.isEmpty();
              });
      return selectViews(finalStatus, versions);
    }
  }

  /**
   * Returns the status of each of {@code versions}, and throws if one can no longer become READY.
   */
  private static List<ViewProgress> selectViews(JsonNode status, JsonNode versions) {
    List<ViewProgress> views = new ArrayList<>();
    for (JsonNode version : versions) {
      ViewProgress view =
          status
              .path("views")
              .valueStream()
              .filter(
                  candidate ->
                      candidate.path("name").equals(version.path("name"))
                          && candidate.path("version").equals(version.path("version")))
              .findAny()
              .map(ViewProgress::new)
              .orElseThrow(
                  () ->
                      new CommandException(
                          new ViewProgress(version).formatName() + " was cancelled or dropped"));
      if (view.getState().equals("FAILED")) {
        throw new CommandException(view.formatName() + " FAILED: " + view.formatNote());
      }
      views.add(view);
    }
    return views;
  }
}
