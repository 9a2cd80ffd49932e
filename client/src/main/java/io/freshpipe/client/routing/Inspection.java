package io.freshpipe.client.routing;

import io.freshpipe.client.ReplicaInspection;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Collects the status of every replica of one partition. */
final class Inspection {
  private static final long TIMEOUT_MILLIS = 500;

  private final Consumer<List<ReplicaInspection>> callback;
  private final Map<Integer, ReplicaInspection> resultsByNode = new LinkedHashMap<>();
  private final Scheduler.Timer timeoutTimer;
  private int responseCount;
  private boolean isComplete;

  private Inspection(Scheduler scheduler, Consumer<List<ReplicaInspection>> callback) {
    this.callback = callback;
    timeoutTimer = scheduler.createTimeout(this::complete);
  }

  static void start(
      CoreContext context, int partition, Consumer<List<ReplicaInspection>> callback) {
    Inspection inspection = new Inspection(context.scheduler(), callback);
    inspection.timeoutTimer.scheduleAfter(TIMEOUT_MILLIS * Scheduler.MILLISECOND);
    List<Integer> nodeIds = new ArrayList<>(context.routing().getReplicas(partition));
    nodeIds.addAll(context.routing().getTable().indexNodes().get(partition));
    for (int nodeId : nodeIds) {
      inspection.resultsByNode.put(
          nodeId,
          new ReplicaInspection(nodeId, null, "no response within " + TIMEOUT_MILLIS + " ms"));
      context
          .pool()
          .getEndpoint(nodeId)
          .send(
              id -> new Request.Inspect(id, partition),
              response -> inspection.onResponse(nodeId, response));
    }
  }

  private void onResponse(int nodeId, Response response) {
    resultsByNode.put(
        nodeId,
        response instanceof Response.ReplicaStatus status
            ? new ReplicaInspection(nodeId, status, null)
            : new ReplicaInspection(nodeId, null, Endpoint.describeFailure(response)));
    if (++responseCount == resultsByNode.size() && !isComplete) {
      complete();
    }
  }

  private void complete() {
    isComplete = true;
    timeoutTimer.cancel();
    callback.accept(List.copyOf(resultsByNode.values()));
  }
}
