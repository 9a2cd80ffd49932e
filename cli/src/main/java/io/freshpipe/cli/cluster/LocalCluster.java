package io.freshpipe.cli.cluster;

import io.freshpipe.cli.admin.ApiClient;
import io.freshpipe.cli.cluster.ClusterDirectory.Manifest;
import io.freshpipe.cli.deploy.ClusterLayout;
import io.freshpipe.cli.deploy.ClusterSecrets;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.Credentials;
import io.freshpipe.server.StorageFormatter;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.config.NodeEndpoint;
import io.freshpipe.server.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;

/**
 * A cluster of node processes on this machine. Its state is in its directory, so any process can
 * open it. Nodes outlive this object until {@link #stopAllNodes} or {@link #killAllNodes}.
 * Different nodes may be controlled from different threads.
 */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(75);
  // A node that was just killed holds its ports until the kernel has torn it down.
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);
  private static final int FIRST_AUTOMATIC_PORT = 10_000;
  // Linux assigns the ports from 32768 up to outgoing connections.
  private static final int LAST_AUTOMATIC_PORT = 32_767;
  private static final int MAX_PORT_SEARCH_ATTEMPTS = 100;

  private final ClusterDirectory directory;
  private volatile List<String> extraJvmOptions = List.of();

  private LocalCluster(ClusterDirectory directory) {
    this.directory = directory;
  }

  public static boolean containsCluster(Path root) {
    return Files.exists(ClusterDirectory.getManifestFile(root));
  }

  /** Creates the storage of founding nodes. */
  public interface Formatter {
    void formatNodes(List<NodeConfig> configs, int partitionCount) throws IOException;
  }

  public static void formatEmptyNodes(List<NodeConfig> configs, int partitionCount)
      throws IOException {
    StorageFormatter formatter = new StorageFormatter(configs.getFirst(), partitionCount);
    for (NodeConfig config : configs) {
      formatter.formatStorage(config);
    }
  }

  /** Formats the nodes of a new cluster. {@link #startAllNodes} starts them. */
  public static LocalCluster createCluster(Path root, ClusterOptions options) throws IOException {
    return createCluster(root, options, LocalCluster::formatEmptyNodes);
  }

  public static LocalCluster createCluster(Path root, ClusterOptions options, Formatter formatter)
      throws IOException {
    StorageFormatter.checkPartitionCount(options.partitionCount());
    for (int nodeId = 1; nodeId <= options.nodeCount(); nodeId++) {
      requireFreePorts(options.getEndpoint(nodeId), Duration.ZERO);
    }
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw new CommandException(root + " is not a directory");
    }
    ClusterDirectory directory = new ClusterDirectory(Files.createDirectories(root));
    if (containsCluster(root)) {
      throw new CommandException(root + " already contains a cluster");
    }
    Manifest manifest = directory.createManifest("local-" + UUID.randomUUID(), options);
    for (LocalNode node : manifest.nodes()) {
      if (Files.exists(Path.of(node.dataDir()))) {
        throw new CommandException(
            node.dataDir()
                + " exists, but "
                + root
                + " has no cluster.json; use another directory");
      }
    }
    if (options.tls()) {
      new ClusterSecrets(directory.getRoot()).generateSecrets(manifest.clusterId());
    }
    List<NodeConfig> configs = new ArrayList<>();
    for (LocalNode node : manifest.nodes()) {
      configs.add(directory.writeConfig(manifest, node.id()));
    }
    formatter.formatNodes(configs, options.partitionCount());
    directory.writeManifest(manifest);
    return new LocalCluster(directory);
  }

  public static LocalCluster openCluster(Path root) throws IOException {
    if (!containsCluster(root)) {
      throw new CommandException(
          root + " has no cluster.json; create a cluster with 'freshpipe cluster up'");
    }
    return new LocalCluster(new ClusterDirectory(root));
  }

  /** Reserves the ports of {@code nodeCount} nodes for this process, and returns the first. */
  public static int findFreeBasePort(int nodeCount) {
    SplittableRandom random = new SplittableRandom();
    int stride = ClusterLayout.PORT_STRIDE;
    for (int attempt = 0; attempt < MAX_PORT_SEARCH_ATTEMPTS; attempt++) {
      int basePort =
          stride
              * random.nextInt(
                  FIRST_AUTOMATIC_PORT / stride, LAST_AUTOMATIC_PORT / stride - nodeCount);
      ClusterOptions candidate = ClusterOptions.createDefault(nodeCount, 1, basePort);
      if (IntStream.rangeClosed(1, nodeCount)
          .allMatch(id -> PortReservations.tryReservePorts(candidate.getEndpoint(id)))) {
        return basePort;
      }
    }
    throw new CommandException("found no free port range for " + nodeCount + " nodes");
  }

  /** Overrides JVM options of the nodes that this object starts later. They are not stored. */
  public void setExtraJvmOptions(String... options) {
    extraJvmOptions = List.of(options);
  }

  public Path getDirectory() {
    return directory.getRoot();
  }

  /** Returns the certificates and tokens, which exist only with {@link ClusterOptions#tls}. */
  public ClusterSecrets getSecrets() {
    return new ClusterSecrets(directory.getRoot());
  }

  public Credentials readAdminCredentials() throws IOException {
    return getOptions().tls()
        ? getSecrets().readCredentials(Role.ADMIN.getName())
        : Credentials.NONE;
  }

  public ClusterOptions getOptions() throws IOException {
    return directory.readManifest().options();
  }

  /** Stores options that take effect at each node's next start. */
  void updateOptions(ClusterOptions options) throws IOException {
    // Validates the options before they are stored.
    directory.writeConfig(directory.replaceOptions(directory.readManifest(), options), 1);
    directory.updateManifest(manifest -> directory.replaceOptions(manifest, options));
  }

  public List<LocalNode> getNodes() throws IOException {
    return directory.readManifest().nodes();
  }

  public LocalNode getNode(int nodeId) throws IOException {
    List<LocalNode> nodes = getNodes();
    if (nodeId < 1 || nodeId > nodes.size()) {
      throw new CommandException(
          "the cluster has no node " + nodeId + "; its ids are 1 to " + nodes.size());
    }
    return nodes.get(nodeId - 1);
  }

  /** Returns a node's process if it is running or paused. It also gives the node's CPU time. */
  public Optional<ProcessHandle> findProcess(int nodeId) throws IOException {
    return findProcess(getNode(nodeId));
  }

  /**
   * Starts the nodes that are not running, and returns when all but the drained ones are ready. On
   * failure, it kills the nodes that it started.
   */
  public void startAllNodes() throws IOException {
    List<LocalNode> nodes = getNodes();
    Map<Integer, ProcessHandle> processes = new TreeMap<>();
    List<ProcessHandle> spawnedProcesses = new ArrayList<>();
    try {
      for (LocalNode node : nodes) {
        ProcessHandle process = findProcess(node).orElse(null);
        if (process == null) {
          process = spawnNode(node.id());
          spawnedProcesses.add(process);
        } else {
          NodeProcesses.sendSignal(process, "CONT");
        }
        processes.put(node.id(), process);
      }
      // A drained node reports that it is not ready, and only its peers may know that it is
      // drained.
      int readyNodeId = waitForRecovery(processes, processes.keySet());
      try (ApiClient api = new ApiClient(getNode(readyNodeId).httpUrl(), readAdminCredentials())) {
        api.findLeavingNodeIds().forEach(processes::remove);
      }
      for (int nodeId : processes.keySet()) {
        waitForRecovery(processes, Set.of(nodeId));
      }
    } catch (IOException | RuntimeException exception) {
      killProcesses(spawnedProcesses);
      throw exception;
    }
  }

  /**
   * Starts a node that is not running, and returns when it answers {@code /healthz}. It becomes
   * ready only after its peers report to it; see {@link #waitUntilReady}.
   */
  public void startNode(int nodeId) throws IOException {
    if (findProcess(nodeId).isPresent()) {
      throw new CommandException("node " + nodeId + " is already running");
    }
    waitForEndpoint(Map.of(nodeId, spawnNode(nodeId)), Set.of(nodeId), "/healthz", START_TIMEOUT);
  }

  /** Stops a node if it is running, then starts it as {@link #startNode} does. */
  public void restartNode(int nodeId) throws IOException {
    stopNode(nodeId);
    startNode(nodeId);
  }

  /** Starts a new node with an empty disk, which joins the cluster, and returns it. */
  public LocalNode addNode() throws IOException {
    int nodeId =
        directory
            .updateManifest(
                manifest -> {
                  ClusterOptions options =
                      manifest.options().withNodeCount(manifest.nodes().size() + 1);
                  requireFreePorts(options.getEndpoint(options.nodeCount()), Duration.ZERO);
                  return directory.replaceOptions(manifest, options);
                })
            .nodes()
            .size();
    startNode(nodeId);
    return getNode(nodeId);
  }

  public void waitUntilReady(int nodeId) throws IOException {
    waitUntilReady(nodeId, START_TIMEOUT);
  }

  public void waitUntilReady(int nodeId, Duration timeout) throws IOException {
    waitForEndpoint(Map.of(nodeId, requireProcess(nodeId)), Set.of(nodeId), "/readyz", timeout);
  }

  /** Sends SIGKILL to a node if it is running, and waits for its exit. */
  public void killNode(int nodeId) throws IOException {
    killProcesses(findProcess(nodeId).stream().toList());
  }

  public void killAllNodes() throws IOException {
    killProcesses(findAllProcesses());
  }

  /** Sends SIGTERM to a node if it is running, and SIGKILL if it does not exit in time. */
  public void stopNode(int nodeId) throws IOException {
    stopProcesses(findProcess(nodeId).stream().toList());
  }

  /** Stops all nodes as {@link #stopNode} does, and returns how many were running. */
  public int stopAllNodes() throws IOException {
    List<ProcessHandle> processes = findAllProcesses();
    stopProcesses(processes);
    return processes.size();
  }

  public void pauseNode(int nodeId) throws IOException {
    NodeProcesses.sendSignal(requireProcess(nodeId), "STOP");
  }

  public void resumeNode(int nodeId) throws IOException {
    NodeProcesses.sendSignal(requireProcess(nodeId), "CONT");
  }

  private Optional<ProcessHandle> findProcess(LocalNode node) {
    return NodeProcesses.findProcess(node.pid(), directory.getConfigFile(node.id()));
  }

  private List<ProcessHandle> findAllProcesses() throws IOException {
    return getNodes().stream().flatMap(node -> findProcess(node).stream()).toList();
  }

  private ProcessHandle requireProcess(int nodeId) throws IOException {
    return findProcess(nodeId)
        .orElseThrow(() -> new CommandException("node " + nodeId + " is not running"));
  }

  private ProcessHandle spawnNode(int nodeId) throws IOException {
    Manifest manifest = directory.readManifest();
    requireFreePorts(manifest.options().getEndpoint(nodeId), PORT_RELEASE_TIMEOUT);
    directory.writeConfig(manifest, nodeId);
    Process process =
        NodeProcesses.spawnNode(
            manifest.options(),
            directory.getConfigFile(nodeId),
            directory.getLogFile(nodeId),
            extraJvmOptions);
    try {
      directory.updateManifest(current -> directory.replacePid(current, nodeId, process.pid()));
    } catch (IOException exception) {
      // No command could find a process whose pid is not recorded.
      process.destroyForcibly();
      throw exception;
    }
    return process.toHandle();
  }

  /** A restore's duration depends on its size, so only the time without progress is limited. */
  private int waitForRecovery(Map<Integer, ProcessHandle> processes, Set<Integer> nodeIds)
      throws IOException {
    List<LocalNode> nodes = getNodes();
    Credentials credentials = readAdminCredentials();
    return waitForEndpoint(
        processes,
        nodeIds,
        "/readyz",
        START_TIMEOUT,
        (condition, timeout) ->
            NodeProcesses.waitWhileProgressing(
                condition,
                timeout,
                () -> nodes.stream().map(node -> readProgress(node, credentials)).toList()));
  }

  private static List<String> readProgress(LocalNode node, Credentials credentials) {
    try (ApiClient api = new ApiClient(node.httpUrl(), credentials)) {
      return api.readRecoveryProgress();
    } catch (CommandException _) {
      // A node that does not answer shows no progress.
      return List.of();
    }
  }

  private int waitForEndpoint(
      Map<Integer, ProcessHandle> processes, Set<Integer> nodeIds, String path, Duration timeout)
      throws IOException {
    return waitForEndpoint(processes, nodeIds, path, timeout, NodeProcesses::waitUntil);
  }

  /**
   * Waits until one of {@code nodeIds} answers {@code path} with status 200, and returns its id.
   * Fails as soon as one of {@code processes} exits.
   */
  private int waitForEndpoint(
      Map<Integer, ProcessHandle> processes,
      Set<Integer> nodeIds,
      String path,
      Duration timeout,
      BiConsumer<BooleanSupplier, Duration> waiter)
      throws IOException {
    SSLContext tlsContext =
        getOptions().tls()
            ? Credentials.NONE.withCaFile(getSecrets().getCaFile()).createHttpsContext()
            : null;
    List<LocalNode> nodes =
        getNodes().stream().filter(node -> nodeIds.contains(node.id())).toList();
    AtomicInteger answeringId = new AtomicInteger();
    waiter.accept(
        () -> {
          nodes.stream()
              .filter(
                  node -> NodeProbes.findHttpFailure(node.httpUrl() + path, tlsContext).isEmpty())
              .findFirst()
              .ifPresent(node -> answeringId.set(node.id()));
          return answeringId.get() != 0
              || processes.values().stream().anyMatch(NodeProcesses::hasExited);
        },
        timeout);
    for (Map.Entry<Integer, ProcessHandle> entry : processes.entrySet()) {
      if (NodeProcesses.hasExited(entry.getValue())) {
        Path logFile = directory.getLogFile(entry.getKey());
        throw new CommandException(
            "node %d exited. The end of %s:%n%s"
                .formatted(entry.getKey(), logFile, NodeProbes.readLogTail(logFile)));
      }
    }
    if (answeringId.get() == 0) {
      String url = nodes.getFirst().httpUrl() + path;
      throw new CommandException(
          "%s did not succeed within %d s: %s; see %s"
              .formatted(
                  url,
                  timeout.toSeconds(),
                  NodeProbes.findHttpFailure(url, tlsContext).orElse("it succeeds now"),
                  nodes.getFirst().logFile()));
    }
    return answeringId.get();
  }

  private static void requireFreePorts(NodeEndpoint endpoint, Duration timeout) {
    NodeProcesses.waitUntil(() -> NodeProbes.findUnavailablePort(endpoint).isEmpty(), timeout);
    Optional<Integer> port = NodeProbes.findUnavailablePort(endpoint);
    if (port.isPresent()) {
      throw new CommandException(
          "port %d of node %d is in use or not permitted; free it, or use another --base-port for a new cluster"
              .formatted(port.get(), endpoint.id()));
    }
  }

  private static void stopProcesses(List<ProcessHandle> processes) throws IOException {
    processes.forEach(ProcessHandle::destroy);
    for (ProcessHandle process : processes) {
      // A paused process handles SIGTERM only after it resumes.
      NodeProcesses.sendSignal(process, "CONT");
    }
    if (!NodeProcesses.waitUntil(
        () -> processes.stream().allMatch(NodeProcesses::hasExited), STOP_TIMEOUT)) {
      killProcesses(processes);
    }
  }

  private static void killProcesses(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!NodeProcesses.waitUntil(
        () -> processes.stream().allMatch(NodeProcesses::hasExited), STOP_TIMEOUT)) {
      throw new CommandException(
          "processes "
              + processes
              + " did not all exit within "
              + STOP_TIMEOUT.toSeconds()
              + " s of SIGKILL");
    }
  }
}
