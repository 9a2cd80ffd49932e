package io.freshpipe.core.compute.pipeline;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Collects the errors of a pipeline file, so that one attempt reports all of them. */
final class Diagnostics {
  private static final int MAX_ERROR_COUNT = 50;

  private final List<String> errors = new ArrayList<>();

  /** Runs {@code step}, and records its {@link PipelineException}. Returns whether it succeeded. */
  boolean runStep(Runnable step) {
    int previousErrorCount = errors.size();
    try {
      step.run();
    } catch (PipelineException e) {
      if (errors.size() == MAX_ERROR_COUNT) {
        throw new PipelineException(String.join("\n", errors) + "\nfurther errors are omitted");
      }
      errors.add(Objects.requireNonNull(e.getMessage()));
    }
    return errors.size() == previousErrorCount;
  }

  /** Records {@code error}, and continues. */
  void addError(PipelineException error) {
    runStep(
        () -> {
          throw error;
        });
  }

  int getErrorCount() {
    return errors.size();
  }

  void throwIfFailed() {
    if (!errors.isEmpty()) {
      throw new PipelineException(String.join("\n", errors));
    }
  }
}
