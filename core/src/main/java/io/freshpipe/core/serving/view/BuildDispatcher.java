package io.freshpipe.core.serving.view;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Advances one group's replicas in a shard, and starts their builds in order. An event visits only
 * its own replica, and those that waited for the slot that it freed. A periodic pass visits all of
 * them, in short steps.
 */
final class BuildDispatcher {
  private static final int REPLICAS_PER_STEP = 64;
  private static final int COPY_ATTEMPTS_PER_EVENT = 8;
  private static final long PASS_INTERVAL_NANOS_PER_REPLICA = TimeUnit.MILLISECONDS.toNanos(1);

  /** A pass repeats the statuses, which must not expire. */
  private static final long MAX_PASS_INTERVAL_NANOS = PeerBuild.STATUS_TIMEOUT_NANOS / 3;

  private final ReplayJob job;
  private final Map<Integer, ViewReplica> replicas;
  private final Executor steps;
  private final int maxBuildCount;
  private final Map<Integer, Candidate> candidatesByPartition = new HashMap<>();
  private final NavigableSet<Candidate> candidates =
      new TreeSet<>(
          Comparator.comparing(Candidate::priority)
              .thenComparingLong(Candidate::sizeRank)
              .thenComparingInt(Candidate::partition));
  private final SequencedSet<Integer> partitionsAwaitingCopy = new LinkedHashSet<>();
  private boolean isPassRunning;
  private long nextPassNanos = Long.MIN_VALUE;
  private boolean isClosed;

  /** A replica that waited to start a build at its last visit. */
  private record Candidate(int partition, BuildPriority priority, long sizeRank) {}

  /** {@code replicas} is by partition, and may change. {@code steps} runs its actions in order. */
  BuildDispatcher(
      ReplayJob job, Map<Integer, ViewReplica> replicas, Executor steps, int maxBuildCount) {
    this.job = job;
    this.replicas = replicas;
    this.steps = steps;
    this.maxBuildCount = maxBuildCount;
  }

  void close() {
    isClosed = true;
  }

  /** Returns whether no replica has anything to build, or to tell its peers. */
  boolean isFinished() {
    return !job.isShared() && job.getAttachedCount() == replicas.size();
  }

  /** Continues after a partition's task has ended, or a peer's build of it has a new phase. */
  void continueBuild(int partition) {
    ViewReplica replica = replicas.get(partition);
    if (replica == null || !canBuild()) {
      return;
    }
    visitReplica(replica);
    if (job.takeFreedCopySlot()) {
      retryCopies();
    }
    if (!isPassRunning) {
      startBuilds();
      sendStatusIfDue(replica);
    }
  }

  /** Starts a pass, after a change that affects all replicas. */
  void continueBuilds() {
    if (canBuild()) {
      startPass(_ -> {});
    }
  }

  void runHousekeeping(long nowNanos) {
    if (nowNanos >= nextPassNanos) {
      nextPassNanos =
          nowNanos
              + Math.min(
                  MAX_PASS_INTERVAL_NANOS, replicas.size() * PASS_INTERVAL_NANOS_PER_REPLICA);
      startPass(ViewReplica::runHousekeeping);
    }
  }

  private boolean canBuild() {
    return !isClosed && job.isCompiled() && !isFinished();
  }

  /** The replicas divide a replay evenly only if each node chooses among all of its partitions. */
  private void startPass(Consumer<ViewReplica> beforeVisit) {
    if (isPassRunning) {
      return;
    }
    isPassRunning = true;
    Executor executor = replicas.size() > REPLICAS_PER_STEP ? steps : Runnable::run;
    scheduleForEachReplica(executor, beforeVisit.andThen(this::visitReplica));
    executor.execute(
        () -> {
          isPassRunning = false;
          startBuilds();
        });
    if (job.isShared() && job.isCompiled()) {
      scheduleForEachReplica(executor, this::sendStatusIfDue);
    }
  }

  private void scheduleForEachReplica(Executor executor, Consumer<ViewReplica> action) {
    List<Integer> partitions = List.copyOf(replicas.keySet());
    for (int start = 0; start < partitions.size(); start += REPLICAS_PER_STEP) {
      List<Integer> stepPartitions =
          partitions.subList(start, Math.min(partitions.size(), start + REPLICAS_PER_STEP));
      executor.execute(
          () -> {
            for (Integer partition : stepPartitions) {
              ViewReplica replica = replicas.get(partition);
              if (replica != null && !isClosed) {
                action.accept(replica);
              }
            }
          });
    }
  }

  private void visitReplica(ViewReplica replica) {
    int partition = replica.getPartition();
    removeCandidate(partition);
    if (!canBuild()) {
      return;
    }
    BuildPriority priority = replica.continueBuild();
    if (priority != null) {
      // A node starts with its largest partitions, so that none is left to run alone at the end. It
      // takes a peer's smallest, which that peer would start last.
      long sizeRank = replica.getInputCount() * (priority == BuildPriority.UNCLAIMED ? 1 : -1);
      Candidate candidate = new Candidate(partition, priority, sizeRank);
      candidatesByPartition.put(partition, candidate);
      candidates.add(candidate);
    }
    if (replica.takeCopyRefusal()) {
      partitionsAwaitingCopy.add(partition);
    }
  }

  private void removeCandidate(int partition) {
    Candidate candidate = candidatesByPartition.remove(partition);
    if (candidate != null) {
      candidates.remove(candidate);
    }
  }

  private void retryCopies() {
    for (int count = Math.min(COPY_ATTEMPTS_PER_EVENT, partitionsAwaitingCopy.size());
        count > 0;
        count--) {
      ViewReplica replica = replicas.get(partitionsAwaitingCopy.removeFirst());
      if (replica != null) {
        visitReplica(replica);
      }
    }
  }

  private void startBuilds() {
    while (!isLocating() && !candidates.isEmpty() && job.getActiveBuildCount() < maxBuildCount) {
      Candidate first = candidates.getFirst();
      removeCandidate(first.partition());
      ViewReplica replica = replicas.get(first.partition());
      if (replica != null) {
        visitReplica(replica);
        if (!isLocating() && first.equals(candidatesByPartition.get(first.partition()))) {
          removeCandidate(first.partition());
          replica.startBuild(first.priority());
          sendStatusIfDue(replica);
        }
      }
    }
  }

  private boolean isLocating() {
    return job.isShared() && job.hasLocatingReplica();
  }

  private void sendStatusIfDue(ViewReplica replica) {
    // A leader that reports a partition as waiting leaves it to its peers.
    if (!(isLocating() && replica.isWaiting())) {
      replica.sendStatusIfDue();
    }
  }
}
