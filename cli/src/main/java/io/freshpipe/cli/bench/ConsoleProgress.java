package io.freshpipe.cli.bench;

import io.freshpipe.bench.check.Violation;
import io.freshpipe.bench.cluster.ViewStatus;
import io.freshpipe.bench.report.Measurements;
import io.freshpipe.bench.run.RunListener;
import io.freshpipe.server.process.ThreadPriority;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints a run's progress: as plain lines, or with a live block below them on a terminal. */
final class ConsoleProgress implements RunListener {
  private static final int BAR_WIDTH = 24;
  private static final long LIVE_HISTORY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final PrintWriter output;
  private final boolean live;
  private final int plainIntervalSeconds;
  private List<String> block = List.of();
  private long lastHistoryNanos = System.nanoTime();

  ConsoleProgress(PrintWriter output, boolean live, int plainIntervalSeconds) {
    this.output = output;
    this.live = live;
    this.plainIntervalSeconds = plainIntervalSeconds;
  }

  @Override
  public synchronized void onMessage(String message) {
    List<String> current = block;
    replaceBlock(List.of());
    output.println(message);
    replaceBlock(current);
  }

  /** At the normal priority, a check would delay the requests that the run is timing. */
  @Override
  public void onCheckerThreadStarted() {
    ThreadPriority.IDLE.applyToCurrentThread();
  }

  @Override
  public void onViolation(Violation violation) {
    onMessage("VIOLATION " + violation);
  }

  @Override
  public synchronized void onHistoryProgress(long loadedCount, long totalCount) {
    long intervalNanos =
        live ? LIVE_HISTORY_INTERVAL_NANOS : TimeUnit.SECONDS.toNanos(plainIntervalSeconds);
    if (loadedCount == totalCount) {
      replaceBlock(List.of());
    } else if (System.nanoTime() - lastHistoryNanos >= intervalNanos) {
      lastHistoryNanos = System.nanoTime();
      String counts = "%,d of %,d events".formatted(loadedCount, totalCount);
      if (live) {
        replaceBlock(List.of("  history " + formatBar(loadedCount, totalCount) + " " + counts));
      } else {
        onMessage("history: " + counts);
      }
    }
  }

  @Override
  public synchronized void onProgress(Measurements.Snapshot snapshot, List<ViewStatus> views) {
    int elapsedSeconds = snapshot.second() + 1;
    String ages =
        "p50 %s, p99 %s"
            .formatted(
                formatMillis(snapshot.contextAgeP50Millis()),
                formatMillis(snapshot.contextAgeP99Millis()));
    String decisions =
        "%,d (%,d not fresh)".formatted(snapshot.decisionCount(), snapshot.notFreshCount());
    List<ViewStatus> replays = views.stream().filter(view -> !view.active()).toList();
    if (live) {
      List<String> lines = new ArrayList<>();
      lines.add("");
      lines.add("  elapsed      " + elapsedSeconds + " s");
      lines.add("  context age  " + ages + " (budget: 2,000 ms)");
      lines.add("  decisions    " + decisions);
      lines.add("  live events  %,d acknowledged".formatted(snapshot.acknowledgedEventCount()));
      for (ViewStatus view : replays) {
        lines.add(
            "  replay       %s %s"
                .formatted(
                    formatBar(view.replayedEventCount(), view.totalEventCount()),
                    describeReplay(view)));
      }
      replaceBlock(lines);
    } else if (elapsedSeconds % plainIntervalSeconds == 0) {
      String progress =
          replays.stream().map(ConsoleProgress::describeReplay).collect(Collectors.joining(", "));
      onMessage(
          "%4d s  context age %s; decisions %s%s"
              .formatted(
                  elapsedSeconds,
                  ages,
                  decisions,
                  replays.isEmpty() ? "" : "; replay " + progress));
    }
  }

  synchronized void clearBlock() {
    replaceBlock(List.of());
  }

  static String formatMillis(@Nullable Object millis) {
    if (millis instanceof Double value) {
      return value.isInfinite() ? "infinite" : "%,.0f ms".formatted(value);
    }
    return "unknown";
  }

  private static String describeReplay(ViewStatus view) {
    String progress =
        view.totalEventCount() > 0
            ? Math.min(100, 100 * view.replayedEventCount() / view.totalEventCount()) + "%"
            : "%,d events".formatted(view.replayedEventCount());
    return view.name() + " v" + view.version() + " " + progress;
  }

  private static String formatBar(long count, long totalCount) {
    int filled = Math.clamp(totalCount == 0 ? 0 : BAR_WIDTH * count / totalCount, 0, BAR_WIDTH);
    return "[" + "#".repeat(filled) + ".".repeat(BAR_WIDTH - filled) + "]";
  }

  private void replaceBlock(List<String> lines) {
    if (!block.isEmpty()) {
      // Moves the cursor to the block's first line, and erases from there.
      output.print("\033[" + block.size() + "F\033[J");
    }
    block = lines;
    lines.forEach(output::println);
    output.flush();
  }
}
