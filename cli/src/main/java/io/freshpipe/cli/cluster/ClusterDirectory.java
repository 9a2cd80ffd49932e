package io.freshpipe.cli.cluster;

import io.freshpipe.cli.deploy.ClusterSecrets;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.server.config.DataSizes;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.config.NodeEndpoint;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * The files of a local cluster: {@code cluster.json}, and for each node a directory with {@code
 * node.yaml}, {@code node.log} and {@code data/}.
 */
final class ClusterDirectory {
  private static final int FORMAT_VERSION = 1;
  private static final long MIB = 1 << 20;
  private static final Set<String> GENERATED_KEYS =
      Set.of(
          "node_id",
          "cluster_id",
          "data_dir",
          "base_port",
          "role",
          "zone",
          "founding_nodes",
          "security");
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();
  private static final YAMLMapper YAML =
      YAMLMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  // A file lock excludes other processes, but throws if this process already holds it.
  private static final Object PROCESS_LOCK = new Object();

  private final Path root;

  /** The contents of {@code cluster.json}. Node ids are consecutive from 1. */
  record Manifest(
      int formatVersion,
      String clusterId,
      int foundingNodeCount,
      ClusterOptions options,
      List<LocalNode> nodes) {}

  ClusterDirectory(Path root) throws IOException {
    this.root = root.toRealPath();
  }

  static Path getManifestFile(Path root) {
    return root.resolve("cluster.json");
  }

  Path getRoot() {
    return root;
  }

  Path getNodeDirectory(int nodeId) {
    return root.resolve("node-" + nodeId);
  }

  Path getConfigFile(int nodeId) {
    return getNodeDirectory(nodeId).resolve("node.yaml");
  }

  Path getLogFile(int nodeId) {
    return getNodeDirectory(nodeId).resolve("node.log");
  }

  Manifest readManifest() throws IOException {
    Path file = getManifestFile(root);
    Manifest manifest;
    try {
      manifest = JSON.readValue(Files.readAllBytes(file), Manifest.class);
    } catch (JacksonException exception) {
      throw new CommandException(
          file + " is invalid: " + exception.getOriginalMessage(), exception);
    }
    if (manifest.formatVersion() != FORMAT_VERSION) {
      throw new CommandException(
          file
              + " has format_version "
              + manifest.formatVersion()
              + "; expected "
              + FORMAT_VERSION);
    }
    return manifest;
  }

  /** Replaces the manifest atomically, so that a reader needs no lock. */
  void writeManifest(Manifest manifest) throws IOException {
    Path temporaryFile = root.resolve("cluster.json.tmp");
    createPrivateFile(temporaryFile);
    Files.write(
        temporaryFile,
        JSON.writeValueAsBytes(manifest),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, getManifestFile(root), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Applies a change to the manifest under a lock, so that concurrent commands lose no update. */
  Manifest updateManifest(UnaryOperator<Manifest> update) throws IOException {
    synchronized (PROCESS_LOCK) {
      try (FileChannel channel =
          FileChannel.open(
              root.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        channel.lock();
        Manifest manifest = update.apply(readManifest());
        writeManifest(manifest);
        return manifest;
      }
    }
  }

  Manifest createManifest(String clusterId, ClusterOptions options) {
    return replaceOptions(
        new Manifest(FORMAT_VERSION, clusterId, options.nodeCount(), options, List.of()), options);
  }

  /** Returns a manifest with new options, and an entry for each node that they add. */
  Manifest replaceOptions(Manifest manifest, ClusterOptions options) {
    List<LocalNode> nodes = new ArrayList<>();
    for (int nodeId = 1; nodeId <= options.nodeCount(); nodeId++) {
      long pid = nodeId <= manifest.nodes().size() ? manifest.nodes().get(nodeId - 1).pid() : 0;
      nodes.add(describeNode(options, nodeId, pid));
    }
    return new Manifest(
        FORMAT_VERSION, manifest.clusterId(), manifest.foundingNodeCount(), options, nodes);
  }

  Manifest replacePid(Manifest manifest, int nodeId, long pid) {
    List<LocalNode> nodes = new ArrayList<>(manifest.nodes());
    nodes.set(nodeId - 1, describeNode(manifest.options(), nodeId, pid));
    return new Manifest(
        FORMAT_VERSION,
        manifest.clusterId(),
        manifest.foundingNodeCount(),
        manifest.options(),
        nodes);
  }

  /** Writes a node's configuration from the manifest, and returns it validated. */
  NodeConfig writeConfig(Manifest manifest, int nodeId) throws IOException {
    ClusterOptions options = manifest.options();
    long defaultLimitBytes =
        Math.max(
            NodeConfigFile.MIN_MEMORY_LIMIT_BYTES, options.getMemoryShareBytes() / (2 * MIB) * MIB);
    Map<String, @Nullable Object> config = new LinkedHashMap<>();
    config.put("node_id", nodeId);
    config.put("cluster_id", manifest.clusterId());
    config.put("data_dir", "data");
    config.put("base_port", options.getEndpoint(nodeId).basePort());
    config.put("zone", options.getEndpoint(nodeId).zone());
    config.put("role", formatRole(options.getEndpoint(nodeId)));
    config.put(
        "memory_limit",
        DataSizes.formatSize(
            Objects.requireNonNullElse(options.runtime().memoryLimitBytes(), defaultLimitBytes)));
    config.put("fault_injection", options.runtime().faultInjection());
    config.put("admission_policy", options.runtime().admissionPolicy());
    config.put(
        "founding_nodes",
        IntStream.rangeClosed(1, manifest.foundingNodeCount())
            .mapToObj(options::getEndpoint)
            .map(
                node ->
                    new FoundingNode(
                        node.id(), node.host(), node.basePort(), node.zone(), formatRole(node)))
            .toList());
    if (options.tls()) {
      config.put("security", ClusterSecrets.createConfigSection());
      ClusterSecrets secrets = new ClusterSecrets(root);
      if (!secrets.hasNodeFiles(nodeId)) {
        secrets.issueNodeFiles(manifest.clusterId(), nodeId, options.getEndpoint(nodeId).host());
      }
    }
    addNodeConfig(options.runtime().nodeConfig(), config);
    Files.createDirectories(getNodeDirectory(nodeId));
    createPrivateFile(getConfigFile(nodeId));
    Files.writeString(
        getConfigFile(nodeId),
        "# Generated from cluster.json at each start of the node.\n"
            + YAML.writeValueAsString(config));
    return NodeConfigFile.readConfig(getConfigFile(nodeId));
  }

  /** The keys of {@code --node-config} can have credentials. */
  private static void createPrivateFile(Path file) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Returns the text of {@code file}, with a path that is relative to it made absolute. */
  static String readNodeConfig(Path file) throws IOException {
    String yaml = Files.readString(file);
    JsonNode keys = parseNodeConfig(yaml);
    if (keys.path("object_store") instanceof ObjectNode store
        && store.path("credentials_file").isString()) {
      store.put(
          "credentials_file",
          file.toAbsolutePath()
              .resolveSibling(store.path("credentials_file").asString())
              .toString());
      return YAML.writeValueAsString(keys);
    }
    return yaml;
  }

  private static JsonNode parseNodeConfig(@Nullable String yaml) {
    JsonNode keys;
    try {
      keys = YAML.readTree(Objects.requireNonNullElse(yaml, ""));
    } catch (JacksonException exception) {
      throw new CommandException(
          "--node-config is invalid YAML: " + exception.getOriginalMessage(), exception);
    }
    if (!keys.isObject() && !keys.isMissingNode()) {
      throw new CommandException("--node-config must be a YAML mapping");
    }
    return keys;
  }

  private static void addNodeConfig(@Nullable String yaml, Map<String, @Nullable Object> config) {
    for (Map.Entry<String, JsonNode> entry : parseNodeConfig(yaml).properties()) {
      if (GENERATED_KEYS.contains(entry.getKey())) {
        throw new CommandException(
            "--node-config must not set " + entry.getKey() + ", which the cluster generates");
      }
      config.put(entry.getKey(), entry.getValue());
    }
  }

  record FoundingNode(int id, String host, int basePort, String zone, String role) {}

  private static String formatRole(NodeEndpoint node) {
    return node.role().name().toLowerCase(Locale.ROOT);
  }

  private LocalNode describeNode(ClusterOptions options, int nodeId, long pid) {
    NodeAddress address = options.getEndpoint(nodeId).toAddress(options.tls());
    return new LocalNode(
        nodeId,
        pid,
        address.httpUrl(),
        address.kafkaAddress(),
        address.clientAddress(),
        getNodeDirectory(nodeId).resolve("data").toString(),
        getConfigFile(nodeId).toString(),
        getLogFile(nodeId).toString());
  }
}
