package io.freshpipe.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Applies faults to a local cluster. Different faults may run on different threads. */
public final class FaultInjector {
  /** How much a slow stage delays each commit. It is above the staleness budget. */
  private static final int STAGE_DELAY_MILLIS = 3000;

  private final NodeControl nodes;
  private final AdminClient admin;
  private final Map<Fault, Integer> rollbackNodes = new HashMap<>();

  public FaultInjector(NodeControl nodes, AdminClient admin) {
    this.nodes = nodes;
    this.admin = admin;
  }

  /** Copies the disks that rollbacks will restore. Call it before the load starts. */
  public void prepareFaults(List<Fault> faults) throws IOException, InterruptedException {
    for (Fault fault : faults) {
      if (fault.kind() == Fault.Kind.ROLLBACK) {
        int nodeId = selectNode(fault);
        nodes.pauseNode(nodeId);
        try {
          Directories.copyTree(nodes.getDataDirectory(nodeId), getCopyDirectory(fault, nodeId));
        } finally {
          nodes.resumeNode(nodeId);
        }
        rollbackNodes.put(fault, nodeId);
      }
    }
  }

  /** Applies a fault now, and returns its entry for the report when the node has recovered. */
  public Map<String, Object> runFault(Fault fault, Consumer<String> log)
      throws IOException, InterruptedException {
    int nodeId = rollbackNodes.containsKey(fault) ? rollbackNodes.get(fault) : selectNode(fault);
    log.accept(
        "fault: "
            + fault.kind().getLabel()
            + " on node "
            + nodeId
            + " for "
            + fault.duration().toMillis()
            + " ms");
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("kind", fault.kind().getLabel());
    entry.put("node", nodeId);
    entry.put("start_ms", fault.start().toMillis());
    entry.put("duration_ms", fault.duration().toMillis());
    switch (fault.kind()) {
      case KILL, WIPE, ROLLBACK -> {
        long readyMillis = restartNode(fault, nodeId);
        entry.put("restart_to_ready_ms", readyMillis);
        log.accept("node " + nodeId + " is ready " + readyMillis + " ms after its restart");
      }
      case PAUSE -> {
        nodes.pauseNode(nodeId);
        try {
          Thread.sleep(fault.duration());
        } finally {
          nodes.resumeNode(nodeId);
        }
      }
      case ISOLATE -> {
        List<Integer> peers =
            IntStream.rangeClosed(1, nodes.getNodeCount())
                .filter(id -> id != nodeId)
                .boxed()
                .toList();
        postFault(fault, nodeId, Map.of("stage", "network", "peers", peers));
      }
      case SLOW_LOG, SLOW_PROCESSOR, SLOW_INDEX -> {
        String stage = fault.kind().getLabel().substring("slow-".length());
        postFault(fault, nodeId, Map.of("stage", stage, "delay_ms", STAGE_DELAY_MILLIS));
      }
    }
    return entry;
  }

  private int selectNode(Fault fault) throws IOException, InterruptedException {
    if (fault.nodeId() != 0) {
      return fault.nodeId();
    }
    return fault.kind() == Fault.Kind.SLOW_INDEX && !admin.getIndexNodeIds().isEmpty()
        ? admin.getIndexNodeIds().getFirst()
        : admin.findBusiestLeader();
  }

  private void postFault(Fault fault, int nodeId, Map<String, Object> properties)
      throws IOException, InterruptedException {
    Map<String, Object> body = new HashMap<>(properties);
    body.put("duration_ms", fault.duration().toMillis());
    admin.injectFault(nodes.getHttpUrl(nodeId), body);
    Thread.sleep(fault.duration());
  }

  /** Returns the milliseconds from the restart until the node is ready. */
  private long restartNode(Fault fault, int nodeId) throws IOException, InterruptedException {
    long killNanos = System.nanoTime();
    nodes.killNode(nodeId);
    Path dataDirectory = nodes.getDataDirectory(nodeId);
    if (fault.kind() == Fault.Kind.WIPE) {
      Directories.deleteTree(dataDirectory);
      Files.createDirectory(dataDirectory);
    } else if (fault.kind() == Fault.Kind.ROLLBACK) {
      Directories.deleteTree(dataDirectory);
      Files.move(getCopyDirectory(fault, nodeId), dataDirectory);
    }
    Thread.sleep(fault.duration().minusNanos(System.nanoTime() - killNanos));
    long restartNanos = System.nanoTime();
    nodes.startNode(nodeId);
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - restartNanos);
  }

  private Path getCopyDirectory(Fault fault, int nodeId) throws IOException {
    return nodes
        .getDataDirectory(nodeId)
        .resolveSibling("rollback-" + nodeId + "-" + fault.start().toMillis());
  }
}
