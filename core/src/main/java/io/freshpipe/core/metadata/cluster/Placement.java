package io.freshpipe.core.metadata.cluster;

import io.freshpipe.core.consensus.raft.ZoneLayout;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one Raft group.
 *
 * @param target the voters that the group should have, in the order in which those of equal {@link
 *     ZoneLayout#getRank} should lead
 * @param hosts {@code target}, then every other node that may still be a member; a node deletes its
 *     replica only after it leaves this list
 * @param epoch the metadata version that set {@code target}
 * @param weight the partition's load, in typical partitions; see {@code PartitionWeigher}
 * @param replacement set while the group moves away from a node because that node is down
 */
public record Placement(
    List<Integer> target,
    List<Integer> hosts,
    long epoch,
    IndexCopies indexCopies,
    int weight,
    @Nullable Replacement replacement) {
  public static final int REPLICA_COUNT = 3;

  /** A move that is cancelled if {@code failedNodeId} returns in time. */
  public record Replacement(int failedNodeId, int receiverId) {}

  public Placement {
    target = List.copyOf(target);
    hosts = hosts.equals(target) ? target : List.copyOf(hosts);
  }

  public Placement(List<Integer> target, List<Integer> hosts, long epoch, IndexCopies indexCopies) {
    this(target, hosts, epoch, indexCopies, 1, null);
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

  /** Returns {@code hosts}, with the target voters in the order in which they should lead. */
  List<Integer> rankHosts(ZoneLayout zones) {
    List<Integer> voters = zones.sortNodes(target);
    return isMoving()
        ? Stream.concat(voters.stream(), getLeavingHosts().stream()).toList()
        : voters;
  }

  public Placement withTarget(List<Integer> newTarget, long newEpoch) {
    Set<Integer> newHosts = new LinkedHashSet<>(newTarget);
    newHosts.addAll(hosts);
    return new Placement(newTarget, List.copyOf(newHosts), newEpoch, indexCopies, weight, null);
  }

  public Placement finishMove() {
    return new Placement(target, target, epoch, indexCopies, weight, null);
  }

  public Placement withIndexCopies(IndexCopies newCopies) {
    return new Placement(target, hosts, epoch, newCopies, weight, replacement);
  }

  public Placement withWeight(int newWeight) {
    return new Placement(target, hosts, epoch, indexCopies, newWeight, replacement);
  }

  public Placement withReplacement(Replacement newReplacement) {
    return new Placement(target, hosts, epoch, indexCopies, weight, newReplacement);
  }
}
