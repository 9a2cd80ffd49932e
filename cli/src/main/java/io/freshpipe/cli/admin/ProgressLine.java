package io.freshpipe.cli.admin;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Shows progress on standard error: redrawn in place on a terminal, and otherwise as a line every 5
 * seconds.
 */
public final class ProgressLine implements AutoCloseable {
  private static final int BAR_WIDTH = 20;
  private static final Duration TERMINAL_INTERVAL = Duration.ofMillis(100);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);

  /** Erases the line, and turns wrapping off so that a long text stays on it. */
  private static final String START_LINE = "\r\033[K\033[?7l";

  private static final String END_LINE = "\033[?7h";

  private final PrintWriter output;
  private final boolean isTerminal;
  private long lastUpdateNanos = System.nanoTime();
  private boolean isDrawn;

  @SuppressWarnings(
      "SystemConsoleNull") // Since JDK 25, there is again no console without a terminal.
  public ProgressLine(PrintWriter output) {
    this.output = output;
    this.isTerminal = System.console() != null;
  }

  /** Shows {@code fraction}, from 0 to 1, and the text, unless the last update was too recent. */
  public synchronized void showProgress(double fraction, Supplier<String> formatText) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastUpdateNanos < (isTerminal ? TERMINAL_INTERVAL : LOG_INTERVAL).toNanos()) {
      return;
    }
    lastUpdateNanos = nowNanos;
    if (isTerminal) {
      int filledWidth = Math.clamp((int) (fraction * BAR_WIDTH), 0, BAR_WIDTH);
      output.print(
          START_LINE
              + "["
              + "#".repeat(filledWidth)
              + "-".repeat(BAR_WIDTH - filledWidth)
              + "] "
              + formatText.get()
              + END_LINE);
      isDrawn = true;
    } else {
      output.println(formatText.get());
    }
    output.flush();
  }

  /**
   * Prints a line that stays. Control characters, which can come from input files, are replaced.
   */
  public synchronized void printLine(String text) {
    close();
    output.println(text.replaceAll("[\\p{Cc}\\p{Cf}]", "?"));
    output.flush();
  }

  @Override
  public synchronized void close() {
    if (isDrawn) {
      output.print(START_LINE + END_LINE);
      output.flush();
      isDrawn = false;
    }
  }
}
