package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.Report;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Detects that two replicas have old or empty disks at once. They may have committed entries that
 * no log has any more, or have reused terms, so the group must wait for an operator.
 *
 * <p>Each replica stores its own {@link StartIds} and those of its peers. It is <em>rolled
 * back</em> while it lacks an id that a peer has for it, and adopts those ids once it is repaired.
 * See journal/bugs/backup-and-restore/restored-majority-moves-session-backward.md.
 */
final class RollbackCheck {
  private final RaftHost host;
  private final GroupStorage storage;
  private final int nodeId;
  // The peers of which a start is stored that no full stop has followed.
  private final Set<Integer> recordedPeerIds = new HashSet<>();
  private final Set<Integer> syncingPeerIds = new HashSet<>();
  // The peers that have restarted, and have not shown their start ids since.
  private final Set<Integer> unverifiedPeerIds = new HashSet<>();
  // A peer must not learn of an id that a crash could remove.
  private StartIds durableIds;
  private boolean hasStarted;

  /**
   * Why a replica must stay out of its group.
   *
   * @param isRecoverable whether an operator may count this replica as repaired
   */
  record Conflict(String reason, boolean isRecoverable) {}

  RollbackCheck(RaftHost host, GroupStorage storage) {
    this.host = host;
    this.storage = storage;
    nodeId = host.getNodeId();
    durableIds = getStoredIds(nodeId);
  }

  /** Returns whether this process has durably added a start id. */
  boolean hasStarted() {
    return hasStarted;
  }

  boolean isSyncingStart() {
    return !durableIds.equals(getStoredIds(nodeId));
  }

  /** Returns the ids for a report request. */
  StartIds getAnnouncedIds() {
    return hasStarted ? durableIds : StartIds.NONE;
  }

  Map<Integer, StartIds> getReportedIds() {
    Map<Integer, StartIds> idsByNode = new TreeMap<>(storage.getStartIds());
    idsByNode.put(nodeId, durableIds);
    return idsByNode;
  }

  boolean isRolledBack(Collection<Report> reports) {
    return !getStoredIds(nodeId).containsAll(mergeOwnIds(reports));
  }

  /**
   * Adopts the ids that {@code reports} have for this replica, and adds a new one.
   *
   * @param isComplete whether the reports are those of both other replicas. Otherwise, an old id
   *     may be the only evidence against the absent one's, so none is removed.
   */
  void addStart(Collection<Report> reports, boolean isComplete, Runnable onDurable) {
    StartIds allIds = mergeOwnIds(reports).withNextId(host.getRandom().nextInt());
    StartIds ids = isComplete ? allIds.removeOldIds() : allIds;
    storage.setOwnStartIds(nodeId, ids);
    storage.runWhenDurable(
        () -> {
          durableIds = ids;
          hasStarted = true;
          onDurable.run();
        });
  }

  /** Stores what reports without a {@link Conflict} have for the other replicas. */
  void storePeerIds(Map<Integer, Report> reports) {
    reports.forEach(
        (peerId, report) -> {
          Map<Integer, StartIds> idsByNode = new TreeMap<>(report.startIds());
          idsByNode.remove(nodeId);
          storage.mergeStartIds(idsByNode);
          if (report.hasStarted()) {
            recordedPeerIds.add(peerId);
          }
        });
    unverifiedPeerIds.clear();
  }

  /**
   * Stores the ids of a report request, and runs {@code sendReport}. A log with entries from after
   * a full stop must have the peer's first start after it. So only that start waits for the sync,
   * and only if {@code isParticipating}: otherwise it precedes those entries in the WAL.
   */
  void storeAnnouncedIds(int peerId, StartIds ids, boolean isParticipating, Runnable sendReport) {
    boolean isChanged = false;
    if (!ids.equals(StartIds.NONE) && ids.containsAll(getStoredIds(peerId))) {
      unverifiedPeerIds.remove(peerId);
      isChanged = storage.mergeStartIds(Map.of(peerId, ids));
      isChanged &= recordedPeerIds.add(peerId);
    }
    if (isChanged && isParticipating) {
      syncingPeerIds.add(peerId);
      storage.runWhenDurable(
          () -> {
            syncingPeerIds.remove(peerId);
            sendReport.run();
          });
    } else if (!syncingPeerIds.contains(peerId)) {
      sendReport.run();
    }
  }

  void onPeerRestarted(int peerId) {
    if (storage.getLog().getMembership().isVoter(peerId)) {
      unverifiedPeerIds.add(peerId);
    }
  }

  /** Returns whether {@code peerId} and another voter have restarted without this replica. */
  boolean isInUnverifiedPair(int peerId) {
    return unverifiedPeerIds.size() > 1 && unverifiedPeerIds.contains(peerId);
  }

  /** Returns the voters that have restarted, and have not shown their start ids since. */
  List<Integer> listUnverifiedVoters() {
    return storage.getLog().getMembership().voters().stream()
        .filter(unverifiedPeerIds::contains)
        .sorted()
        .toList();
  }

  /** Returns null unless two replicas are rolled back that could have formed a quorum. */
  @Nullable Conflict findConflict(Map<Integer, Report> reports, Membership membership) {
    Map<Integer, Map<Integer, StartIds>> idsByHolder = new TreeMap<>();
    reports.forEach((peerId, report) -> idsByHolder.put(peerId, report.startIds()));
    idsByHolder.put(nodeId, storage.getStartIds());
    Set<Integer> rolledBackIds = new TreeSet<>();
    Set<Integer> divergedIds = new TreeSet<>();
    Set<Integer> laterHolderIds = new TreeSet<>();
    for (int memberId : membership.isPair() ? membership.getMembers() : membership.voters()) {
      Map<Integer, StartIds> memberIds = idsByHolder.get(memberId);
      if (memberIds == null) {
        continue;
      }
      StartIds ownIds = memberIds.getOrDefault(memberId, StartIds.NONE);
      idsByHolder.forEach(
          (holderId, idsByNode) -> {
            StartIds recordedIds = idsByNode.getOrDefault(memberId, StartIds.NONE);
            if (!ownIds.containsAll(recordedIds)) {
              rolledBackIds.add(memberId);
              laterHolderIds.add(holderId);
              if (!recordedIds.containsAll(ownIds)) {
                divergedIds.add(memberId);
              }
            }
          });
    }
    if (rolledBackIds.size() < 2) {
      return null;
    }
    List<Integer> recoverableIds =
        rolledBackIds.stream().filter(id -> !divergedIds.contains(id)).toList();
    String remedy =
        recoverableIds.isEmpty()
            ? "they have continued from those disks, and nodes %s may have the only copy of those events, so delete no data_dir; see 'Two histories' in the runbook"
                .formatted(laterHolderIds)
            : "put a later disk back, or accept the loss with recover --trust-disk on one of nodes "
                + recoverableIds;
    return new Conflict(
        "nodes %s started from old or empty disks, and acknowledged events may be lost; %s"
            .formatted(rolledBackIds, remedy),
        recoverableIds.contains(nodeId));
  }

  private StartIds mergeOwnIds(Collection<Report> reports) {
    return reports.stream()
        .map(report -> report.startIds().getOrDefault(nodeId, StartIds.NONE))
        .reduce(getStoredIds(nodeId), StartIds::mergeWith);
  }

  private StartIds getStoredIds(int replicaId) {
    return storage.getStartIds().getOrDefault(replicaId, StartIds.NONE);
  }
}
