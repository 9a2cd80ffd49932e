package io.freshpipe.bench.run;

import io.freshpipe.bench.check.Answer;
import io.freshpipe.bench.check.HistoryChecker;
import io.freshpipe.bench.check.Shard;
import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.check.Violation;
import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The threads that own the measurements and the checkers, so that client threads only enqueue. */
final class Recorder {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 10;
  private static final double EVENT_RATE_PER_SHARD = 50_000;

  record CompletedCall(List<WriteOutcome> outcomes, long sentNanos, long receivedNanos) {}

  private record CheckerThread(HistoryChecker checker, TaskQueue queue) {}

  private final TaskQueue measurementQueue = new TaskQueue();
  private final List<CheckerThread> shards = new ArrayList<>();
  private final Map<Violation.Kind, Long> violationCounts = new ConcurrentHashMap<>();
  private final RunListener listener;
  private final boolean hasSources;

  private final ReferencedEvents referencedEvents;
  private final TrainingVerifier trainingVerifier = new TrainingVerifier();

  Recorder(Workload workload, int clientCount, RunListener listener) {
    referencedEvents = new ReferencedEvents(workload);
    this.listener = listener;
    hasSources = workload.getFile().sources() != null;
    int maxShardCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, Long.SIZE);
    int shardCount =
        Math.min(maxShardCount, 2 + (int) (workload.getEventRate() / EVENT_RATE_PER_SHARD));
    for (int index = 0; index < shardCount; index++) {
      HistoryChecker checker =
          new HistoryChecker(
              workload, new Shard(index, shardCount), clientCount, this::reportViolation);
      shards.add(new CheckerThread(checker, new TaskQueue()));
    }
  }

  void startThreads(TaskGroup tasks, RunClock clock) {
    if (hasSources) {
      long originMillis = System.currentTimeMillis() - clock.getNanos() / 1_000_000;
      shards.forEach(shard -> shard.checker.enableEventTimeChecks(originMillis));
    }

    var _ = tasks.startTask("measurements", measurementQueue::processTasks);

    for (CheckerThread shard : shards) {
      var _ =
          tasks.startTask(
              "checker",
              () -> {
                listener.onCheckerThreadStarted();
                shard.queue.processTasks();
              });
      // It keeps the normal priority, so that saturated CPUs do not fill the queue.
      var _ = tasks.startTask("checker-backlog", shard.queue::processBacklog);
    }
  }

  /** Runs a task on the thread that owns the measurements. */
  void submitTask(Runnable task) {
    measurementQueue.execute(task);
  }

  /** Runs {@code query} after every task submitted so far, and returns its result. */
  <T> T queryState(Supplier<T> query) throws InterruptedException, ExecutionException {
    return CompletableFuture.supplyAsync(query, measurementQueue).get();
  }

  void recordSends(List<TrackedWrite> writes) {
    submitByShard(
        writes,
        TrackedWrite::getEvent,
        (checker, shardWrites) -> shardWrites.forEach(checker::recordSend));
  }

  void checkBatch(List<WriteOutcome> outcomes, long sentNanos, long receivedNanos) {
    referencedEvents.addEvents(outcomes);
    submitByShard(
        outcomes,
        outcome -> outcome.write().getEvent(),
        (checker, shardOutcomes) -> checker.checkBatch(shardOutcomes, sentNanos, receivedNanos));
  }

  /** Like {@link #checkBatch} for each call, but the calls of one event share a task. */
  void checkCalls(List<CompletedCall> calls) {
    calls.forEach(call -> referencedEvents.addEvents(call.outcomes()));
    List<CompletedCall> singleEventCalls = new ArrayList<>(calls.size());
    for (CompletedCall call : calls) {
      if (call.outcomes.size() == 1) {
        singleEventCalls.add(call);
      } else {
        checkBatch(call.outcomes, call.sentNanos, call.receivedNanos);
      }
    }
    submitByShard(
        singleEventCalls,
        call -> call.outcomes.getFirst().write().getEvent(),
        (checker, shardCalls) ->
            shardCalls.forEach(
                call -> checker.checkBatch(call.outcomes, call.sentNanos, call.receivedNanos)));
  }

  /** Gives each checker, in order, the items whose events name any of its keys. */
  private <T> void submitByShard(
      List<T> items,
      Function<T, GeneratedEvent> getEvent,
      BiConsumer<HistoryChecker, List<T>> check) {
    List<List<T>> itemsByShard = new ArrayList<>();
    shards.forEach(_ -> itemsByShard.add(new ArrayList<>()));
    for (T item : items) {
      GeneratedEvent event = getEvent.apply(item);
      long addedShardMask = 0;
      for (int slot = 0; slot < event.keyIndexes().length; slot++) {
        int shardIndex =
            Shard.locateKey(
                event.stream().keySpaces().get(slot), event.keyIndexes()[slot], shards.size());
        if ((addedShardMask & 1L << shardIndex) == 0) {
          addedShardMask |= 1L << shardIndex;
          itemsByShard.get(shardIndex).add(item);
        }
      }
    }
    for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
      CheckerThread shard = shards.get(shardIndex);
      List<T> shardItems = itemsByShard.get(shardIndex);
      if (!shardItems.isEmpty()) {
        shard.queue.execute(() -> check.accept(shard.checker, shardItems));
      }
    }
  }

  /** Hands a result to {@code check} on its key's thread, unless it is REFUSED. */
  void checkResult(
      ReadRequest request,
      ReadResult result,
      long receivedNanos,
      BiConsumer<HistoryChecker, Answer> check) {
    if (result.status() != ReadStatus.REFUSED && request.keyIndex() != KeySpace.FOREIGN_HOT_KEY) {
      CheckerThread shard =
          shards.get(Shard.locateKey(request.view().keySpace(), request.keyIndex(), shards.size()));
      shard.queue.execute(
          () -> check.accept(shard.checker, request.toAnswer(result, receivedNanos)));
    }
  }

  /** Runs {@code visitor} on each checker, one at a time, after everything submitted so far. */
  CompletableFuture<Void> visitCheckers(Consumer<HistoryChecker> visitor) {
    Object lock = new Object();
    return CompletableFuture.allOf(
        shards.stream()
            .map(
                shard ->
                    CompletableFuture.runAsync(
                        () -> {
                          synchronized (lock) {
                            visitor.accept(shard.checker);
                          }
                        },
                        shard.queue))
            .toArray(CompletableFuture<?>[]::new));
  }

  void reportViolation(Violation violation) {
    if (violationCounts.merge(violation.kind(), 1L, Long::sum) <= MAX_PRINTED_VIOLATION_COUNT) {
      listener.onViolation(violation);
    }
  }

  /** Completes the deferred checks, and returns the counts of checks and violations. */
  Map<String, Long> finishChecks() throws InterruptedException, ExecutionException {
    Map<String, Long> counts = new LinkedHashMap<>();
    Set<String> versions = new HashSet<>();
    visitCheckers(
            checker -> {
              checker.advanceTime(Long.MAX_VALUE);
              checker.getCounts().forEach((name, count) -> counts.merge(name, count, Long::sum));
              versions.addAll(checker.getCheckedVersions());
            })
        .get();
    counts.put("checked_version_count", (long) versions.size());
    new TreeMap<>(violationCounts)
        .forEach(
            (kind, count) ->
                counts.put("violation_" + kind.name().toLowerCase(Locale.ROOT) + "_count", count));
    counts.put(
        "violation_count", violationCounts.values().stream().mapToLong(Long::longValue).sum());
    return counts;
  }

  ReferencedEvents getReferencedEvents() {
    return referencedEvents;
  }

  TrainingVerifier getTrainingVerifier() {
    return trainingVerifier;
  }
}
