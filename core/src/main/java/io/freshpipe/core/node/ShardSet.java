package io.freshpipe.core.node;

import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The shards of a node, by index. It is complete before any event loop runs, and then immutable.
 */
final class ShardSet {
  private final List<Shard> shards = new ArrayList<>();
  private final int shardCount;

  ShardSet(int shardCount) {
    this.shardCount = shardCount;
  }

  void addShard(Shard shard) {
    shards.add(shard);
  }

  List<Shard> getShards() {
    return shards;
  }

  Shard getControlShard() {
    return shards.getFirst();
  }

  Shard getOwner(int groupId) {
    return shards.get(ShardId.selectOwnerIndex(groupId, shardCount));
  }

  /** Returns the shard that must serve {@code request}. */
  Shard selectShard(Request request) {
    return switch (request) {
      case Request.Read read -> getOwner(read.partition());
      case Request.Write write -> getOwner(write.partition());
      case Request.Inspect inspect -> getOwner(inspect.partition());
      case Request.ListRejected list -> getOwner(list.partition());
      case Request.Scan scan -> getOwner(scan.partition());
      case Request.CheckOffsets _ -> getControlShard();
      // The only shard with partitions also has the connections, which saves two wake-ups.
      case Request.AdvanceSequence _ -> shardCount == 1 ? shards.getLast() : getControlShard();
      case Request.GetRouting _, Request.ReadClock _, Request.ReportSource _ ->
          selectShardWithPartitions(request.requestId());
    };
  }

  /**
   * Returns a shard with a partition, if the node has one. Only its proofs show that the node is
   * not cut off. Different values of {@code seed} select different shards, so a retry avoids a
   * stalled one.
   */
  Shard selectShardWithPartitions(long seed) {
    for (int step = 0; step < shards.size(); step++) {
      Shard shard = shards.get(Math.floorMod(seed + step, shards.size()));
      if (shard.getContext().getWeight().getPartitionCount() > 0) {
        return shard;
      }
    }
    return getControlShard();
  }

  /** Runs {@code query} on each shard's loop. The control loop calls this, and gets the results. */
  <T> void queryShards(Function<Shard, T> query, Consumer<List<T>> onResults) {
    query(shards, query, onResults);
  }

  /** Like {@link #queryShards}, without the control plane's shard. */
  <T> void queryOtherShards(Function<Shard, T> query, Consumer<List<T>> onResults) {
    query(shards.subList(1, shards.size()), query, onResults);
  }

  /** Runs {@code action} on the loop of {@code shard}. Only the control loop may call this. */
  void runOnShard(Shard shard, Runnable action) {
    if (shard.getId().hasControlPlane()) {
      action.run();
    } else {
      shard.submitAction(action);
    }
  }

  private <T> void query(
      List<Shard> selectedShards, Function<Shard, T> query, Consumer<List<T>> onResults) {
    Map<Integer, T> resultsByIndex = new TreeMap<>();
    Runnable finishIfComplete =
        () -> {
          if (resultsByIndex.size() == selectedShards.size()) {
            onResults.accept(List.copyOf(resultsByIndex.values()));
          }
        };
    if (selectedShards.contains(getControlShard())) {
      resultsByIndex.put(0, query.apply(getControlShard()));
    }
    finishIfComplete.run();
    for (Shard shard : selectedShards) {
      if (!shard.getId().hasControlPlane()) {
        shard.submitAction(
            () -> {
              T result = query.apply(shard);
              getControlShard()
                  .submitAction(
                      () -> {
                        resultsByIndex.put(shard.getId().index(), result);
                        finishIfComplete.run();
                      });
            });
      }
    }
  }
}
