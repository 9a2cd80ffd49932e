package io.freshpipe.core.node;

import io.freshpipe.core.consensus.raft.CommitReport;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.core.consensus.raft.Membership;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.consensus.transport.PeerChannel;
import io.freshpipe.protocol.ByteReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Releases {@code latest} reads after one round trip, by asking the other voters for their commit
 * and last indexes. Its messages wait for no flush and no disk, except on a loop that decisions
 * with {@code write} keep busy. A read whose poll fails still gets its proof instant, two or three
 * flushes later. A poll also tells a follower of the commit that a {@code session} read needs. See
 * journal/latest-reads.md.
 */
final class CommitPoller {
  /** A poll that this many later ones have followed is slower than a proof. */
  private static final int MAX_PENDING_POLLS = 32;

  private final ShardContext context;
  private final ReplicaSet replicas;
  private final Map<Integer, Replica> requestedReplicas = new LinkedHashMap<>();
  // By poll number, and then by partition.
  private final Map<Long, Map<Integer, PartitionPoll>> pendingPolls = new HashMap<>();
  private final Queue<CommitWait> commitWaits = new ArrayDeque<>();
  private long pollCount;
  private long pollAllowedNanos;
  private long confirmedPollNumber;

  /** Releases the reads from before a poll. */
  interface ReadReleaser {
    /** {@code offset} covers all committed records and, with {@code isProof}, all accepted ones. */
    void releaseReads(long offset, boolean isProof);
  }

  private record PartitionPoll(
      Replica replica,
      long startNanos,
      ReadReleaser readReleaser,
      Map<Integer, CommitReport> reportsByNode) {}

  /**
   * A poll that a majority has answered, with entries that the replica has yet to commit. Its reads
   * then need no report of a slow leader.
   */
  private record CommitWait(
      long pollNumber, int partition, Membership membership, long lastIndex, long markIndex) {}

  CommitPoller(ShardContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  void requestPoll(Replica replica) {
    requestedReplicas.put(replica.getGroup().getGroupId(), replica);
  }

  /**
   * Polls for the reads that wait on a follower whose leader is silent. The followers then commit
   * what both have synced. Called at the replica's ticks.
   */
  void requestPollIfLeaderIsSilent(Replica replica, long nowNanos) {
    if (replica.hasWaitingReads()
        && replica.getGroup().getLeaderContactNanos() < nowNanos - RaftGroup.LEADER_SILENCE_NANOS) {
      requestPoll(replica);
    }
  }

  /** Returns the number of the last poll that has started. */
  long getLastPollNumber() {
    return pollCount;
  }

  /** Returns the number of the last poll that a current majority of some partition has answered. */
  long getConfirmedPollNumber() {
    return confirmedPollNumber;
  }

  /** Returns when {@link #startDuePoll} must run next. */
  long getDeadlineNanos() {
    return requestedReplicas.isEmpty() ? Long.MAX_VALUE : pollAllowedNanos;
  }

  void startDuePoll(long nowNanos) {
    checkCommitWaits();
    if (nowNanos < getDeadlineNanos()) {
      return;
    }
    Map<Integer, PartitionPoll> polls = new HashMap<>();
    Map<Integer, List<Integer>> partitionsByPeer = new HashMap<>();
    requestedReplicas.forEach(
        (partition, replica) -> {
          polls.put(
              partition,
              new PartitionPoll(
                  replica, nowNanos, replica.getReads().captureLatestReads(), new HashMap<>()));
          for (int voter : replica.getGroup().getMembership().voters()) {
            partitionsByPeer.computeIfAbsent(voter, _ -> new ArrayList<>()).add(partition);
          }
        });
    requestedReplicas.clear();
    partitionsByPeer.remove(context.getNodeId());
    if (!polls.isEmpty()) {
      pendingPolls.put(++pollCount, polls);
      pendingPolls.remove(pollCount - MAX_PENDING_POLLS);
    }
    partitionsByPeer.forEach(
        (peerId, partitions) ->
            context.sendUnpaced(
                peerId,
                PeerChannel.COMMIT_POLL,
                writer -> {
                  writer.writeVarLong(pollCount);
                  writer.writeList(partitions, partition -> writer.writeVarLong(partition));
                }));
    pollAllowedNanos =
        nowNanos
            + context
                .getReplication()
                .getPacer()
                .computeFrameIntervalNanos(partitionsByPeer.size());
  }

  /** Reads a peer's poll, and returns the action that answers it. */
  Consumer<FrameStamp> decodePoll(ByteReader reader) {
    long pollNumber = reader.readVarLong();
    List<Integer> partitions = reader.readList(reader::readVarInt);
    return stamp -> answerPoll(stamp.senderId(), pollNumber, partitions);
  }

  /** Reads a peer's answer, and returns the action that applies it. */
  Consumer<FrameStamp> decodeReports(ByteReader reader) {
    long pollNumber = reader.readVarLong();
    List<CommitReport> reports = CommitReport.readList(reader);
    return stamp -> reports.forEach(report -> addReport(stamp.senderId(), pollNumber, report));
  }

  private void answerPoll(int peerId, long pollNumber, List<Integer> partitions) {
    List<CommitReport> reports = new ArrayList<>();
    for (int partition : partitions) {
      Replica replica = replicas.findReplica(partition);
      CommitReport report = replica == null ? null : replica.getGroup().createCommitReport();
      if (report != null) {
        reports.add(report);
      }
    }
    context.sendUnpaced(
        peerId,
        PeerChannel.COMMIT_REPORTS,
        writer -> {
          writer.writeVarLong(pollNumber);
          CommitReport.writeList(reports, writer);
        });
  }

  private void addReport(int peerId, long pollNumber, CommitReport report) {
    Map<Integer, PartitionPoll> polls = pendingPolls.getOrDefault(pollNumber, Map.of());
    PartitionPoll poll = polls.get(report.groupId());
    if (poll == null || !poll.replica().equals(replicas.findReplica(report.groupId()))) {
      return;
    }
    Replica replica = poll.replica();
    CommitReport ownReport = replica.getGroup().createCommitReport();
    if (ownReport == null) {
      return;
    }
    replica.getGroup().adoptCommitIndex(peerId, report);
    poll.reportsByNode().put(peerId, report);
    poll.reportsByNode().putIfAbsent(context.getNodeId(), ownReport);
    Membership membership = replica.getGroup().getMembership();
    boolean isReleased = tryReleaseReads(poll, membership, ownReport.lastIndex());
    if (isReleased || CommitReport.provesWatermark(Long.MAX_VALUE, poll.reportsByNode())) {
      confirmedPollNumber = Math.max(confirmedPollNumber, pollNumber);
    }
    if (isReleased) {
      polls.remove(report.groupId());
    } else if (CommitReport.isCoveredByMajority(Long.MAX_VALUE, membership, poll.reportsByNode())) {
      commitWaits.add(
          new CommitWait(
              pollNumber,
              report.groupId(),
              membership,
              ownReport.lastIndex(),
              replica.getLog().getMark().index()));
    }
  }

  /**
   * Repeats the check of the polls whose replicas have committed more, and ends the others' waits.
   */
  private void checkCommitWaits() {
    for (int count = commitWaits.size(); count > 0; count--) {
      CommitWait wait = commitWaits.remove();
      Map<Integer, PartitionPoll> polls = pendingPolls.getOrDefault(wait.pollNumber(), Map.of());
      PartitionPoll poll = polls.get(wait.partition());
      if (poll == null
          || !poll.replica().equals(replicas.findReplica(wait.partition()))
          || !poll.replica().hasWaitingReads()
          || !poll.replica().getGroup().getMembership().equals(wait.membership())) {
        continue;
      }
      if (poll.replica().getLog().getMark().index() > wait.markIndex()
          && poll.replica().getGroup().createCommitReport() != null
          && tryReleaseReads(poll, wait.membership(), wait.lastIndex())) {
        polls.remove(wait.partition());
      } else {
        commitWaits.add(wait);
      }
    }
  }

  /** {@code membership} is the newest in the replica's log through {@code lastIndex}. */
  private boolean tryReleaseReads(PartitionPoll poll, Membership membership, long lastIndex) {
    Replica replica = poll.replica();
    if (context.hasNewerMetadataSince(poll.startNanos())) {
      // The catalog may be outdated, so the reads wait for a proof.
      return false;
    }
    if (replica.getLog().getSplitChild().isCopying()) {
      // The parent may have later records.
      return false;
    }
    long ownIndex = replica.getLog().getMark().index();
    OptionalLong index = CommitReport.findCoveringIndex(poll.reportsByNode());
    boolean hasAllCommits =
        ownIndex >= index.orElse(Long.MAX_VALUE)
            || (ownIndex >= lastIndex
                && CommitReport.isCoveredByMajority(ownIndex, membership, poll.reportsByNode()));
    boolean isProof = CommitReport.provesWatermark(ownIndex, poll.reportsByNode());
    // The bound of an older proof needs the clock of a second machine.
    boolean isReleased =
        isProof
            || (hasAllCommits
                && context.getSuspensionBound().findConfirmedNanos() >= poll.startNanos());
    if (isReleased) {
      replica.refreshWatermarks(context.getNowNanos());
      poll.readReleaser().releaseReads(replica.getLog().getMark().getOffset(), isProof);
    }
    return isReleased;
  }
}
