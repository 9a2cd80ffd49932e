package io.freshpipe.server.config;

import com.sun.management.OperatingSystemMXBean;
import io.freshpipe.core.base.admission.AdmissionPolicy;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Reads and validates a node's YAML configuration. */
public final class NodeConfigFile {
  public static final int DEFAULT_BASE_PORT = 7001;
  public static final String LOOPBACK_HOST = "127.0.0.1";
  public static final long MIN_MEMORY_LIMIT_BYTES = 64L << 20;
  public static final String DEFAULT_ZONE = "default";

  private static final int MAX_DEFAULT_SHARD_COUNT = 16;
  private static final long HEAP_BYTES_PER_SHARD = 512 << 20;
  private static final long DEFAULT_DISK_RESERVE_BYTES = 512L << 20;
  private static final int MAX_NODE_ID = 1_000_000;
  private static final long MAX_FILE_BYTES = 1 << 20;
  private static final Pattern CLUSTER_ID = Pattern.compile("[\\w.-]{1,64}");
  private static final Pattern HOST =
      Pattern.compile("[\\w.-]{1,253}|[0-9a-fA-F.]*(:[0-9a-fA-F.]*){2,7}");
  private static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "::");
  private static final List<String> KEYS =
      List.of(
          "node_id",
          "cluster_id",
          "data_dir",
          "listen_host",
          "advertised_host",
          "base_port",
          "machine",
          "zone",
          "role",
          "seeds",
          "founding_nodes",
          "memory_limit",
          "disk_reserve",
          "shards",
          "fault_injection",
          "admission_policy",
          "replacement_delay_seconds",
          "partitions",
          "security",
          "kafka_clusters",
          "object_store",
          "local_history");
  private static final List<String> SECURITY_KEYS =
      List.of("ca_file", "certificate_file", "key_file", "tokens_file");
  private static final List<String> ENDPOINT_KEYS =
      List.of("id", "host", "base_port", "machine", "zone", "role");
  private static final List<String> OWN_ENDPOINT_KEYS =
      List.of("node_id", "advertised_host", "base_port", "machine", "zone", "role");
  private static final Set<String> NAME_KEYS = Set.of("cluster_id", "data_dir", "machine", "zone");
  private static final YAMLMapper YAML =
      YAMLMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private NodeConfigFile() {}

  /** Reads a file. A relative {@code data_dir} is resolved against the file's directory. */
  public static NodeConfig readConfig(Path file) throws IOException {
    return parseFile(
        file,
        bytes -> {
          checkNumericNames(bytes);
          return parseConfig(
              new ConfigSection(YAML.readTree(bytes), "", KEYS), file.toAbsolutePath());
        });
  }

  /** Refuses a name that YAML reads as a number with another spelling, such as 2027.10. */
  private static void checkNumericNames(byte[] bytes) {
    try (JsonParser parser = YAML.createParser(bytes)) {
      while (parser.nextToken() != null) {
        if (parser.currentToken().isNumeric()
            && NAME_KEYS.contains(String.valueOf(parser.currentName()))
            && !parser.getString().equals(parser.getNumberValue().toString())) {
          throw new ConfigException(
              "%s: YAML reads %s as the number %s; put the name in quotes, or for an existing node that number"
                  .formatted(parser.currentName(), parser.getString(), parser.getNumberValue()));
        }
      }
    }
  }

  /**
   * Reads only the keys that describe the node itself. Each file also lists all founding nodes, so
   * parsing every file of a 1,000-node cluster in full takes a minute.
   */
  public static NodeEndpoint readEndpoint(Path file) throws IOException {
    return parseFile(
        file,
        bytes -> {
          ObjectNode keys = YAML.createObjectNode();
          try (JsonParser parser = YAML.createParser(bytes)) {
            parser.nextToken();
            while (!OWN_ENDPOINT_KEYS.stream().allMatch(keys::has) && parser.nextName() != null) {
              String key = parser.currentName();
              parser.nextToken();
              keys.set(key, parser.readValueAsTree());
            }
          }
          ConfigSection section = new ConfigSection(keys, "", KEYS);
          return parseEndpoint(
              section, section.getInteger("node_id", 1, MAX_NODE_ID), parseAdvertisedHost(section));
        });
  }

  /** Reads only the keys of the object store, from a file that may lack the others. */
  public static @Nullable ObjectStoreConfig readObjectStore(Path file) throws IOException {
    return parseFile(
            file,
            bytes ->
                Optional.ofNullable(
                    ObjectStoreConfig.parseConfig(
                        new ConfigSection(YAML.readTree(bytes), "", KEYS), file.toAbsolutePath())))
        .orElse(null);
  }

  private static <T> T parseFile(Path file, Function<byte[], T> parser) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES || Files.isDirectory(file)) {
      throw new ConfigException(
          file + " must be a file of at most " + DataSizes.formatSize(MAX_FILE_BYTES));
    }
    try {
      return parser.apply(Files.readAllBytes(file));
    } catch (JacksonException exception) {
      // The indented lines quote the file, which can have credentials.
      throw new ConfigException(
          file
              + ": invalid YAML: "
              + exception.getOriginalMessage().replaceAll("(?m)^ {4}.*\\R?", "").strip());
    } catch (ConfigException exception) {
      throw new ConfigException(file + ": " + exception.getMessage());
    }
  }

  /** Returns the memory of the machine, or of the cgroup if that is smaller. */
  public static long getMachineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  private static NodeConfig parseConfig(ConfigSection section, Path file) {
    int nodeId = section.getInteger("node_id", 1, MAX_NODE_ID);
    String clusterId = section.getString("cluster_id");
    if (!isValidClusterId(clusterId)) {
      throw section.createValueError("cluster_id", "1 to 64 letters, digits, '.', '_' or '-'");
    }
    String listenHost = parseListenHost(section);
    String advertisedHost = parseAdvertisedHost(section);

    NodeEndpoint endpoint = parseEndpoint(section, nodeId, advertisedHost);
    List<NodeEndpoint> foundingNodes = parseEndpoints(section, "founding_nodes");
    List<NodeEndpoint> seeds =
        section.hasKey("seeds") ? parseEndpoints(section, "seeds") : foundingNodes;
    if (seeds.isEmpty()) {
      throw new ConfigException("seeds or founding_nodes must list at least one node");
    }
    for (NodeEndpoint founder : foundingNodes) {
      if (founder.id() == nodeId && !founder.equals(endpoint)) {
        throw new ConfigException(
            "founding_nodes lists " + founder + ", but the top-level keys describe " + endpoint);
      }
    }
    return new NodeConfig(
        endpoint,
        clusterId,
        file.resolveSibling(section.getString("data_dir")).normalize(),
        listenHost,
        seeds,
        foundingNodes,
        section.getSize("memory_limit", MIN_MEMORY_LIMIT_BYTES, getMachineMemoryBytes() / 2),
        section.getSize("disk_reserve", 0, DEFAULT_DISK_RESERVE_BYTES),
        section.hasKey("shards")
            ? section.getInteger("shards", 0, ShardId.MAX_SHARD_COUNT)
            : computeDefaultShardCount(
                Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory()),
        section.getFlag("fault_injection"),
        parseAdmissionPolicy(section.getString("admission_policy", "slack")),
        section.hasKey("replacement_delay_seconds")
            ? Duration.ofSeconds(
                section.getInteger("replacement_delay_seconds", 1, Integer.MAX_VALUE))
            : ControlPlane.DEFAULT_REPLACEMENT_DELAY,
        section.hasKey("partitions")
            ? section.getInteger("partitions", 1, ClusterMetadata.MAX_PARTITION_COUNT)
            : null,
        parseSecurity(section, listenHost, file),
        KafkaClusterConfig.parseClusters(section),
        ObjectStoreConfig.parseConfig(section, file));
  }

  private static @Nullable SecurityFiles parseSecurity(
      ConfigSection parent, String listenHost, Path file) {
    if (!parent.hasKey("security")) {
      InetAddress literal = NetUtil.createInetAddressFromIpAddressString(listenHost);
      if (literal == null ? !listenHost.equals("localhost") : !literal.isLoopbackAddress()) {
        throw new ConfigException(
            "listen_host "
                + listenHost
                + " is not a loopback address, so the key 'security' is required; 'freshpipe init' generates the certificates, tokens and configuration");
      }
      return null;
    }
    ConfigSection section = parent.getSection("security", SECURITY_KEYS);
    return new SecurityFiles(
        file.resolveSibling(section.getString("ca_file")),
        file.resolveSibling(section.getString("certificate_file")),
        file.resolveSibling(section.getString("key_file")),
        file.resolveSibling(section.getString("tokens_file")));
  }

  public static boolean isValidClusterId(String clusterId) {
    return CLUSTER_ID.matcher(clusterId).matches();
  }

  /** Returns whether other machines could reach a node under {@code host}. */
  public static boolean isValidAdvertisedHost(String host) {
    return HOST.matcher(host).matches() && !WILDCARD_HOSTS.contains(host);
  }

  /** Parses a policy's name in any case, with hyphens or underscores. */
  public static AdmissionPolicy parseAdmissionPolicy(String name) {
    for (AdmissionPolicy policy : AdmissionPolicy.values()) {
      if (policy.name().equalsIgnoreCase(name.replace('-', '_'))) {
        return policy;
      }
    }
    throw new ConfigException(
        "admission_policy must be one of "
            + Arrays.toString(AdmissionPolicy.values()).toLowerCase(Locale.ROOT)
            + ", but is '"
            + name
            + "'");
  }

  private static List<NodeEndpoint> parseEndpoints(ConfigSection parent, String key) {
    List<NodeEndpoint> endpoints = new ArrayList<>();
    for (ConfigSection section : parent.getSections(key, ENDPOINT_KEYS)) {
      NodeEndpoint endpoint =
          parseEndpoint(
              section, section.getInteger("id", 1, MAX_NODE_ID), parseHost(section, "host"));
      for (NodeEndpoint other : endpoints) {
        if (other.id() == endpoint.id()) {
          throw new ConfigException(key + " lists node " + other.id() + " twice");
        }
        if (other.host().equals(endpoint.host())
            && Math.abs(other.basePort() - endpoint.basePort()) < NodeEndpoint.PORT_COUNT) {
          throw new ConfigException(
              "%s: the ports of nodes %d and %d overlap; each uses %d ports from its base_port"
                  .formatted(key, other.id(), endpoint.id(), NodeEndpoint.PORT_COUNT));
        }
      }
      endpoints.add(endpoint);
    }
    return List.copyOf(endpoints);
  }

  private static NodeEndpoint parseEndpoint(ConfigSection section, int nodeId, String host) {
    return new NodeEndpoint(
        nodeId,
        host,
        section.hasKey("base_port")
            ? section.getInteger("base_port", 1, NodeEndpoint.MAX_BASE_PORT)
            : DEFAULT_BASE_PORT,
        section.getString("machine", host),
        section.getString("zone", DEFAULT_ZONE),
        switch (section.getString("role", "replica")) {
          case "replica" -> NodeRole.REPLICA;
          case "index" -> NodeRole.INDEX;
          default -> throw section.createValueError("role", "replica or index");
        });
  }

  private static String parseListenHost(ConfigSection section) {
    return section.hasKey("listen_host") ? parseHost(section, "listen_host") : LOOPBACK_HOST;
  }

  private static String parseAdvertisedHost(ConfigSection section) {
    String host =
        section.hasKey("advertised_host")
            ? parseHost(section, "advertised_host")
            : parseListenHost(section);
    if (WILDCARD_HOSTS.contains(host)) {
      throw new ConfigException(
          "advertised_host must be set to a host that peers can reach, not " + host);
    }
    return host;
  }

  private static String parseHost(ConfigSection section, String key) {
    String host = section.getString(key);
    if (!HOST.matcher(host).matches()) {
      throw section.createValueError(key, "a host name or an IP address, without a port");
    }
    return host;
  }

  /**
   * Each shard sends its own frames, and the other threads need as much CPU time as the loops
   * (journal/shards.md). Each has buffers that no heap share counts.
   */
  static int computeDefaultShardCount(int cpuCount, long heapBytes) {
    return cpuCount < 4
        ? 1
        : Math.clamp(
            Math.min(Math.ceilDiv(cpuCount, 2), heapBytes / HEAP_BYTES_PER_SHARD),
            1,
            MAX_DEFAULT_SHARD_COUNT);
  }
}
