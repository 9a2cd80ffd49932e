package io.freshpipe.core.control;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The nodes of one Raft group.
 *
 * @param target the voters that the group should have, with the preferred leader first
 * @param hosts {@code target}, then every other node that may still be a member; a node deletes its
 *     replica only after it leaves this list
 * @param epoch the metadata version that set {@code target}
 */
public record Placement(
    List<Integer> target, List<Integer> hosts, long epoch, IndexCopies indexCopies) {
  public static final int REPLICA_COUNT = 3;

  public Placement {
    target = List.copyOf(target);
    hosts = hosts.equals(target) ? target : List.copyOf(hosts);
  }

  public Placement(List<Integer> target, List<Integer> hosts, long epoch) {
    this(target, hosts, epoch, IndexCopies.NONE);
  }

  /** Returns the nodes that answer reads: the index nodes if there are any, or else the hosts. */
  public List<Integer> getReadHosts() {
    return indexCopies.target().isEmpty() ? hosts : indexCopies.getHosts();
  }

  /** Returns true until the group's leader has reported {@code epoch} as settled. */
  public boolean isMoving() {
    return hosts.size() > target.size();
  }

  /** Returns the hosts that are not in {@code target}. */
  public List<Integer> getLeavingHosts() {
    return hosts.subList(target.size(), hosts.size());
  }

  Placement withTarget(List<Integer> newTarget, long newEpoch) {
    Set<Integer> newHosts = new LinkedHashSet<>(newTarget);
    newHosts.addAll(hosts);
    return new Placement(newTarget, List.copyOf(newHosts), newEpoch, indexCopies);
  }

  Placement finishMove() {
    return new Placement(target, target, epoch, indexCopies);
  }

  Placement withIndexCopies(IndexCopies newCopies) {
    return new Placement(target, hosts, epoch, newCopies);
  }
}
