package io.freshpipe.bench.run;

import io.freshpipe.bench.check.HistoryChecker;
import io.freshpipe.bench.check.Violation;
import io.freshpipe.bench.cluster.ViewStatus;
import io.freshpipe.bench.report.Schedule;
import io.freshpipe.bench.report.Timeline;
import io.freshpipe.bench.report.Validity;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.client.FreshpipeClient;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps one replay running for each view, and measures the replay rates. */
final class ReplayDriver {
  /**
   * The cap is this much above the multiple, since the gaps between replays count against the rate.
   */
  private static final double RATE_HEADROOM = 1.04;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int RATE_WINDOW_POLL_COUNT = 10;

  /** The multiple of the live rate that uncapped replays must reach in a valid run. */
  private static final double MIN_UNCAPPED_MULTIPLE = 5;

  /**
   * How many of the hottest keys, and how many other sampled keys, are read from a promoted
   * version.
   */
  private static final int VERSION_CHECK_KEY_COUNT = 24;

  /** The events replayed so far for each view. */
  private record Totals(long nanos, Map<String, Long> eventCounts) {
    double computeRate(Totals earlier, String view) {
      long difference =
          eventCounts.getOrDefault(view, 0L) - earlier.eventCounts.getOrDefault(view, 0L);
      return difference * 1e9 / Math.max(1, nanos - earlier.nanos);
    }
  }

  private record VersionId(String view, int version) {}

  private final RunContext context;
  private final Schedule schedule;
  private final Timeline timeline;
  private final FreshpipeClient observer;
  private final Map<VersionId, Long> replayedCounts = new ConcurrentHashMap<>();
  private final Queue<String> promotedViews = new ConcurrentLinkedQueue<>();
  private final Map<String, Double> replaySeconds = new ConcurrentSkipListMap<>();
  private final Map<String, Double> multiples = new LinkedHashMap<>();
  private volatile List<ViewStatus> views;
  private double totalRate;

  ReplayDriver(RunContext context, Schedule schedule, Timeline timeline, FreshpipeClient observer)
      throws IOException, InterruptedException {
    this.context = context;
    this.schedule = schedule;
    this.timeline = timeline;
    this.observer = observer;
    views = context.admin().fetchViews();
  }

  List<ViewStatus> getViews() {
    return views;
  }

  /** Polls the status until the run ends, then computes the rates. */
  void pollProgress() throws IOException, InterruptedException {
    Deque<Totals> recent = new ArrayDeque<>(List.of(fetchTotals()));
    Totals first = recent.getLast();
    while (recent.getLast().nanos < schedule.endNanos()) {
      context
          .clock()
          .sleepUntil(
              Math.ceilDiv(context.clock().getNanos(), POLL_INTERVAL_NANOS) * POLL_INTERVAL_NANOS);
      Totals totals = fetchTotals();
      first = totals.nanos <= schedule.startNanos() ? totals : first;
      double rate = sumRates(totals, recent.getFirst());
      context
          .recorder()
          .submitTask(
              () ->
                  timeline.recordValue(
                      Timeline.Column.REPLAY_EVENTS_PER_SECOND, totals.nanos, Math.rint(rate)));
      recent.addLast(totals);
      if (recent.size() > RATE_WINDOW_POLL_COUNT) {
        recent.removeFirst();
      }
    }
    totalRate = sumRates(recent.getLast(), first);
    for (ViewModel view : context.workload().getViews()) {
      multiples.put(
          view.name(), recent.getLast().computeRate(first, view.name()) / view.clusterEventRate());
    }
  }

  private static double sumRates(Totals totals, Totals earlier) {
    return totals.eventCounts.keySet().stream()
        .mapToDouble(view -> totals.computeRate(earlier, view))
        .sum();
  }

  private Totals fetchTotals() throws IOException, InterruptedException {
    List<ViewStatus> statuses = context.admin().fetchViews();
    for (ViewStatus status : statuses) {
      replayedCounts.computeIfPresent(
          new VersionId(status.name(), status.version()),
          (_, count) -> Math.max(count, status.replayedEventCount()));
    }
    views = statuses;
    Map<String, Long> eventCounts = new HashMap<>();
    replayedCounts.forEach((id, count) -> eventCounts.merge(id.view, count, Long::sum));
    return new Totals(context.clock().getNanos(), eventCounts);
  }

  /** Replays, promotes and drops versions of {@code view} until the run ends. */
  void cycleVersions(ViewModel view) throws IOException, InterruptedException {
    List<ViewStatus> existing =
        views.stream().filter(status -> status.name().equals(view.name())).toList();
    int activeVersion =
        existing.stream().filter(ViewStatus::active).findFirst().orElseThrow().version();
    ViewStatus newest = Collections.max(existing, Comparator.comparingInt(ViewStatus::version));
    boolean isSeededReplay =
        context.options().seededHistory() != null && newest.state().equals("PAUSED");
    if (isSeededReplay == context.options().seededReplays().percents().isEmpty()) {
      throw new IOException(
          "--replayed-percent must be the same as for 'bench format', but view %s has %s paused replay"
              .formatted(view.name(), isSeededReplay ? "a" : "no"));
    }
    int version = newest.version() + (isSeededReplay ? 0 : 1);
    context.clock().sleepUntil(schedule.warmUpStartNanos());
    long startNanos = context.clock().getNanos();
    startReplay(view, version);
    if (isSeededReplay) {
      context.admin().resumeReplay(view.name(), version);
    }
    for (ViewStatus result = awaitReplay(view, version);
        result != null;
        result = awaitReplay(view, ++version)) {
      boolean ready = result.state().equals("READY");
      if (ready) {
        context.admin().promoteVersion(view.name(), version);
        promotedViews.add(view.name());
        // A replay that began partly finished has no meaningful duration.
        if (version > newest.version()) {
          replaySeconds.merge(
              view.name(), (context.clock().getNanos() - startNanos) / 1e9, Math::max);
        }
        context
            .listener()
            .onMessage(
                "promoted %s version %d after a replay of %,d events"
                    .formatted(view.name(), version, result.replayedEventCount()));
      } else {
        context
            .recorder()
            .reportViolation(
                new Violation(
                    Violation.Kind.REPLAY_FAILED,
                    view.name() + " version " + version + ": " + result.error()));
      }
      context.admin().dropVersion(view.name(), ready ? activeVersion : version);
      startNanos = context.clock().getNanos();
      startReplay(view, version + 1);
      if (ready) {
        activeVersion = version;
        verifyVersion(view, version);
      }
    }
    // The version's count must be in the last poll before the version is dropped.
    context.clock().sleepUntil(schedule.endNanos() + 5 * POLL_INTERVAL_NANOS);
    context.admin().dropVersion(view.name(), version);
  }

  private void startReplay(ViewModel view, int version) throws IOException, InterruptedException {
    double maxRate = context.options().replayMultiple() * view.clusterEventRate() * RATE_HEADROOM;
    replayedCounts.put(new VersionId(view.name(), version), 0L);
    context
        .admin()
        .applyPipeline(
            new WorkloadFile.Pipeline(
                Map.of(), Map.of(view.name(), view.spec().withVersion(version))),
            Double.isInfinite(maxRate) ? 0 : (long) Math.ceil(maxRate));
  }

  /** Returns the version's status once it is READY or FAILED, or null if the run ends first. */
  private @Nullable ViewStatus awaitReplay(ViewModel view, int version)
      throws InterruptedException {
    while (context.clock().getNanos() < schedule.endNanos()) {
      for (ViewStatus status : views) {
        boolean finished = status.state().equals("READY") || status.state().equals("FAILED");
        if (finished && status.version() == version && status.name().equals(view.name())) {
          return status;
        }
      }
      Thread.sleep(10);
    }
    return null;
  }

  private void verifyVersion(ViewModel view, int version) throws InterruptedException {
    KeySpace keySpace = view.keySpace();
    IntStream hotKeys = IntStream.range(0, Math.min(VERSION_CHECK_KEY_COUNT, keySpace.getSize()));
    IntStream otherKeys =
        new SplittableRandom(version)
            .longs(VERSION_CHECK_KEY_COUNT)
            .mapToInt(keySpace::selectSampledKey);
    new KeyVerifier(context, observer, view, version, HistoryChecker::checkAnswer)
        .verifyKeys(IntStream.concat(hotKeys, otherKeys));
    if (context.options().seededHistory() != null) {
      TemplateVerifier.verifyVersion(
          context, context.options().seededHistory(), observer, view, version);
    }
  }

  /** Adds the replay figures. Call it after {@link #pollProgress} has returned. */
  void exportFacts(Map<String, Object> facts) {
    facts.put(Validity.REPLAY_MULTIPLE, Collections.min(multiples.values()));
    multiples.forEach((view, multiple) -> facts.put("replay_multiple_" + view, multiple));
    facts.put("replay_events_per_second", Math.round(totalRate));
    facts.put("promoted_version_count", promotedViews.size());
    replaySeconds.forEach((view, seconds) -> facts.put("longest_replay_s_" + view, seconds));
    double requestedMultiple = context.options().replayMultiple();
    if (requestedMultiple > 0) {
      facts.put(
          Validity.REQUIRED_REPLAY_MULTIPLE,
          Double.isInfinite(requestedMultiple) ? MIN_UNCAPPED_MULTIPLE : requestedMultiple);
      facts.put(
          Validity.UNPROMOTED_VIEWS,
          multiples.keySet().stream().filter(view -> !promotedViews.contains(view)).toList());
    }
  }
}
