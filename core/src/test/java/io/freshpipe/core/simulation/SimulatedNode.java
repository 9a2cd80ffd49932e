package io.freshpipe.core.simulation;

import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.node.Fault;
import io.freshpipe.core.node.Node;
import io.freshpipe.core.node.NodeInspector;
import io.freshpipe.core.node.NodeMetrics;
import io.freshpipe.core.node.NodeSettings;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** The production {@link Node}, with synchronous forms of the operations that ask all shards. */
final class SimulatedNode extends Node {
  private final SimulatedProcess process;

  interface RemovalCheck {
    boolean isRemovalPending();
  }

  SimulatedNode(
      SimulatedProcess process,
      NodeSettings settings,
      int shardCount,
      Function<ShardId, NodeRuntime> runtimeFactory)
      throws IOException {
    super(settings, shardCount, runtimeFactory);
    this.process = process;
  }

  void onClientRequest(Request request, Consumer<Response> reply) {
    selectShard(request).onClientRequest(request, reply);
  }

  Runnable decodePeerFrame(byte[] frame) {
    return getShards().getLast().decodePeerFrame(frame);
  }

  String findUnreadyReason() {
    return this.<Optional<String>>callInline(this::findUnreadyReason).orElse(null);
  }

  NodeMetrics collectMetrics() {
    return callInline(this::collectMetrics);
  }

  boolean hasLeaderships() {
    return this.<Boolean>callInline(this::hasLeaderships);
  }

  boolean isNeededByWarmingPeer() {
    return this.<Boolean>callInline(this::isNeededByWarmingPeer);
  }

  boolean areLogsRecovered() {
    return this.<Boolean>callInline(this::areLogsRecovered);
  }

  boolean injectFault(Fault fault) {
    return this.<Boolean>callInline(reply -> injectFault(fault, reply));
  }

  List<Integer> trustDisk(IntPredicate isGroupSelected) {
    return callInline(reply -> trustDisk(isGroupSelected, reply));
  }

  String describeState() {
    return NodeInspector.describeNode(this, findUnreadyReason(), collectMetrics());
  }

  RemovalCheck createVoterRemovalCheck() {
    Consumer<Consumer<Boolean>> check = startVoterRemovalCheck();
    return () -> callInline(check);
  }

  private <T> T callInline(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    process.runInline(() -> operation.accept(results::add));
    return results.getFirst();
  }
}
