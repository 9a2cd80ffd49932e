package io.freshpipe.server.process;

import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the process after a bug or a storage failure, since its state can no longer be trusted. */
public final class FatalErrors {
  private static final int EXIT_CODE = 70;
  private static final int RETIRED_EXIT_CODE = 78;
  private static final Logger LOGGER = LoggerFactory.getLogger(FatalErrors.class);

  private FatalErrors() {}

  /** Logs {@code failure} and halts, without running shutdown hooks. */
  public static void haltProcess(Throwable failure) {
    try {
      LOGGER.error("Halting after a fatal error", failure);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }

  /**
   * Halts a process that another has replaced, with a code that tells supervisors not to restart
   * it.
   */
  public static void haltRetiredProcess(String reason) {
    LOGGER.error("Halting, since {}. Do not start it again beside its replacement", reason);
    Runtime.getRuntime().halt(RETIRED_EXIT_CODE);
  }

  /** Starts a daemon thread whose uncaught exception goes to {@code onFailure}. */
  public static Thread startThread(String name, Consumer<Throwable> onFailure, Runnable body) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler((_, failure) -> onFailure.accept(failure))
        .start(body);
  }
}
