package io.freshpipe.cli.deploy;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.config.NodeEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** The node configurations in a directory of {@code init --hosts}. */
final class Deployment implements NodeIssuer {
  static final YAMLMapper YAML =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .build();

  private final ClusterSecrets secrets;

  Deployment(ClusterSecrets secrets) {
    this.secrets = secrets;
  }

  /** Validates a node's host and port, and returns its endpoint. */
  static NodeEndpoint createEndpoint(
      int nodeId, String host, int basePort, String zone, NodeRole role) {
    // Java refuses an underscore in a URL's host and in a certificate's name.
    if (!NodeConfigFile.isValidAdvertisedHost(host) || host.contains("_")) {
      throw new CommandException(
          "'" + host + "' is not a host name or an IP address of one machine, without a port");
    }
    if (basePort < 1 || basePort > NodeEndpoint.MAX_BASE_PORT) {
      throw new CommandException(
          "--base-port gives node %d the port %d; expected 1 to %d"
              .formatted(nodeId, basePort, NodeEndpoint.MAX_BASE_PORT));
    }
    if (zone.isBlank()) {
      throw new CommandException("the zone of node " + nodeId + " is empty");
    }
    return new NodeEndpoint(nodeId, host, basePort, host, zone, role);
  }

  /**
   * Writes a node's directory, and returns its validated configuration.
   *
   * @param settings the keys that all nodes share, with {@code cluster_id}
   * @param dataParent the parent of the node's data directory, or null for the node's directory
   */
  NodeConfig writeNode(NodeEndpoint node, Map<String, Object> settings, @Nullable Path dataParent)
      throws IOException {
    return writeNodeFiles(
        node,
        settings,
        dataParent == null ? "data" : dataParent.resolve("node-" + node.id()).toString());
  }

  private NodeConfig writeNodeFiles(
      NodeEndpoint node, Map<String, Object> settings, String dataDirectory) throws IOException {
    Map<String, Object> config = new LinkedHashMap<>();
    config.put("node_id", node.id());
    config.put("advertised_host", node.host());
    config.put("base_port", node.basePort());
    config.put("machine", node.machine());
    config.put("zone", node.zone());
    config.put("role", node.role());
    config.put("data_dir", dataDirectory);
    settings.forEach(config::putIfAbsent);
    secrets.issueNodeFiles(String.valueOf(settings.get("cluster_id")), node.id(), node.host());
    Files.writeString(getConfigFile(node.id()), YAML.writeValueAsString(config));
    return NodeConfigFile.readConfig(getConfigFile(node.id()));
  }

  /** Writes a node with the next id and the first node's settings. It joins with an empty disk. */
  NodeConfig addNode(String host, @Nullable Integer basePort, @Nullable String zone, NodeRole role)
      throws IOException {
    NodeConfig first = readFirstConfig();
    int highestId = findHighestNodeId();
    Map<Integer, NodeEndpoint> knownEndpoints = readKnownEndpoints();
    knownEndpoints.keySet().retainAll(secrets.listUnrevokedIds(highestId));
    List<NodeEndpoint> endpoints = List.copyOf(knownEndpoints.values());
    List<NodeEndpoint> neighbors =
        endpoints.stream().filter(node -> node.host().equals(host)).toList();
    int nextPort =
        neighbors.stream()
            .mapToInt(node -> node.basePort() + ClusterLayout.PORT_STRIDE)
            .max()
            .orElse(first.endpoint().basePort());
    if (zone == null
        && neighbors.isEmpty()
        && endpoints.stream().map(NodeEndpoint::zone).distinct().count() > 1) {
      throw new CommandException("--zone is required, since the cluster has several zones");
    }
    NodeEndpoint node =
        createEndpoint(
            highestId + 1,
            host,
            Objects.requireNonNullElse(basePort, nextPort),
            Objects.requireNonNullElse(
                zone, (neighbors.isEmpty() ? first.endpoint() : neighbors.getFirst()).zone()),
            role);
    for (NodeEndpoint other : neighbors) {
      if (Math.abs(other.basePort() - node.basePort()) < NodeEndpoint.PORT_COUNT) {
        throw new CommandException(
            "--base-port " + node.basePort() + " overlaps the ports of node " + other.id());
      }
    }
    Map<String, Object> settings =
        YAML.readValue(
            getConfigFile(first.getNodeId()),
            new TypeReference<LinkedHashMap<String, Object>>() {});
    settings.remove("founding_nodes");
    settings.remove("partitions");
    settings.put("seeds", endpoints);
    Path firstDirectory = Path.of(String.valueOf(settings.get("data_dir")));
    // A path that names no node may be a mount point, whose parent is on another disk.
    boolean needsOwnName =
        firstDirectory.endsWith("node-" + first.getNodeId())
            || (firstDirectory.isAbsolute() && !neighbors.isEmpty());
    NodeConfig config =
        needsOwnName
            ? writeNode(node, settings, firstDirectory.getParent())
            : writeNodeFiles(node, settings, firstDirectory.toString());
    copyCredentials(first, config);
    knownEndpoints.put(node.id(), node);
    secrets.writeEndpoints(YAML.writeValueAsString(knownEndpoints.values()));
    return config;
  }

  /** A relative {@code credentials_file} is in each node's own directory. */
  private static void copyCredentials(NodeConfig source, NodeConfig target) throws IOException {
    Path sourceFile = source.objectStore() == null ? null : source.objectStore().credentialsFile();
    Path targetFile = target.objectStore() == null ? null : target.objectStore().credentialsFile();
    if (sourceFile != null
        && targetFile != null
        && Files.exists(sourceFile)
        && !Files.exists(targetFile)) {
      Files.createDirectories(targetFile.toAbsolutePath().getParent());
      Files.copy(sourceFile, targetFile, StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  /** Counts the nodes that only a configuration names too. */
  @Override
  public int findHighestNodeId() throws IOException {
    return readKnownEndpoints().keySet().stream().reduce(secrets.findHighestNodeId(), Math::max);
  }

  @Override
  public String readClusterId() throws IOException {
    return readFirstConfig().clusterId();
  }

  @Override
  public void requireAllDirectories() throws IOException {
    for (int nodeId : secrets.listUnrevokedIds(findHighestNodeId())) {
      if (!Files.isDirectory(secrets.getNodeDirectory(nodeId))) {
        throw new CommandException(
            "%s is missing, and this command must update every node; copy it back from its host, without its data, or run 'freshpipe init revoke-node %d' if the node was removed"
                .formatted(secrets.getNodeDirectory(nodeId), nodeId));
      }
    }
  }

  /** Returns the endpoints by node id, including those of moved directories and revoked nodes. */
  private Map<Integer, NodeEndpoint> readKnownEndpoints() throws IOException {
    List<NodeEndpoint> present = readEndpoints();
    List<NodeEndpoint> endpoints = new ArrayList<>();
    if (!present.isEmpty()) {
      NodeConfig first = readFirstConfig();
      endpoints.addAll(first.foundingNodes());
      endpoints.addAll(first.seeds());
    }
    if (Files.exists(secrets.getEndpointsFile())) {
      endpoints.addAll(
          YAML.readValue(secrets.getEndpointsFile(), new TypeReference<List<NodeEndpoint>>() {}));
    }
    endpoints.addAll(present);
    Map<Integer, NodeEndpoint> endpointsById = new TreeMap<>();
    endpoints.forEach(endpoint -> endpointsById.put(endpoint.id(), endpoint));
    return endpointsById;
  }

  /** Returns the configuration of the node with the lowest id. */
  private NodeConfig readFirstConfig() throws IOException {
    List<Integer> nodeIds = secrets.listNodeIds();
    if (nodeIds.isEmpty()) {
      throw new CommandException(
          "--output-dir holds no node directory; run 'freshpipe init' first");
    }
    return NodeConfigFile.readConfig(getConfigFile(nodeIds.getFirst()));
  }

  /** Returns the nodes in the order of their ids. */
  List<NodeEndpoint> readEndpoints() throws IOException {
    List<NodeEndpoint> endpoints = new ArrayList<>();
    for (int nodeId : secrets.listNodeIds()) {
      endpoints.add(NodeConfigFile.readEndpoint(getConfigFile(nodeId)));
    }
    return endpoints;
  }

  @Override
  public int renewCertificates() throws IOException {
    List<NodeEndpoint> nodes = readEndpoints();
    String clusterId = CertificateAuthority.readClusterId(secrets.getCaFile());
    for (NodeEndpoint node : nodes) {
      secrets.issueNodeFiles(clusterId, node.id(), node.host());
    }
    return nodes.size();
  }

  String describeNode(NodeConfig config) {
    return "node %d  %s  %s"
        .formatted(
            config.getNodeId(),
            config.getAddress().httpUrl(),
            secrets.getNodeDirectory(config.getNodeId()));
  }

  private Path getConfigFile(int nodeId) {
    return secrets.getNodeDirectory(nodeId).resolve("node.yaml");
  }
}
