package io.freshpipe.protocol.message;

/**
 * Tells clients where a node would answer one view slowly. A node's <i>rank</i> in a partition is
 * its index among the replicas in the routing table. The mask has a bit for each rank at which many
 * of its replicas are not in memory, so one answer describes all of the node's partitions. See
 * journal/cold-replicas.md.
 */
public final class ColdRanks {
  /** Later replicas, which exist during a move, count as the last rank. */
  public static final int RANK_COUNT = 3;

  public static final int NONE = 0;
  public static final int ALL = (1 << RANK_COUNT) - 1;

  /** A rank is cold if one of this many of its replicas is not in memory. */
  private static final int REPLICAS_PER_COLD_REPLICA = 4;

  private final int[] replicaCounts = new int[RANK_COUNT];
  private final int[] coldCounts = new int[RANK_COUNT];

  public static boolean containsRank(int mask, int rank) {
    return (mask & (1 << Math.min(rank, RANK_COUNT - 1))) != 0;
  }

  public void addReplica(int rank, boolean isResident) {
    replicaCounts[rank]++;
    coldCounts[rank] += isResident ? 0 : 1;
  }

  public int computeMask() {
    int mask = NONE;
    for (int rank = 0; rank < RANK_COUNT; rank++) {
      if (coldCounts[rank] > 0
          && coldCounts[rank] * REPLICAS_PER_COLD_REPLICA >= replicaCounts[rank]) {
        mask |= 1 << rank;
      }
    }
    return mask;
  }
}
