package io.freshpipe.cli.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.server.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** A directory of {@code init --kubernetes}, whose {@code secret.yaml} the chart's pods mount. */
final class KubernetesDeployment implements NodeIssuer {
  /** The keys of {@code node.yaml} that all nodes share. Users may add to it. */
  static final String SETTINGS_FILE = "settings.yaml";

  /** A Secret has at most 1 MiB. */
  static final int MAX_POD_COUNT = 500;

  private static final String HOOK_TOKEN_NAME = "helm-hook";

  private final ClusterSecrets secrets;
  private final PodTable pods;

  private KubernetesDeployment(ClusterSecrets secrets, PodTable pods) {
    this.secrets = secrets;
    this.pods = pods;
  }

  /** Returns a deployment with no node. */
  static KubernetesDeployment createDeployment(
      ClusterSecrets secrets, String release, String namespace, Map<String, Object> settings)
      throws IOException {
    secrets.writeSecretFile(SETTINGS_FILE, Deployment.YAML.writeValueAsString(settings));
    return new KubernetesDeployment(secrets, new PodTable(release, namespace, new TreeMap<>()));
  }

  /** Returns null for a directory of {@code init --hosts}. */
  static @Nullable KubernetesDeployment findDeployment(ClusterSecrets secrets) {
    return Files.exists(secrets.getRoot().resolve(PodTable.FILE_NAME))
        ? new KubernetesDeployment(secrets, PodTable.readTable(secrets.getRoot()))
        : null;
  }

  static String getSecretKey(int nodeId, String extension) {
    return "node-" + nodeId + "." + extension;
  }

  PodTable getPods() {
    return pods;
  }

  /** Gives the lowest ordinal that has no node, or a revoked one, a new node. Describes both. */
  String addNode() throws IOException {
    SortedMap<Integer, Integer> usedOrdinals = listUnrevokedPods();
    int ordinal = 1;
    while (usedOrdinals.containsKey(ordinal)) {
      ordinal++;
    }
    int nodeId = findHighestNodeId() + 1;
    issueNodeFiles(ordinal, nodeId);
    pods.nodeIds().put(ordinal, nodeId);
    secrets.writeSecretFile(PodTable.FILE_NAME, Deployment.YAML.writeValueAsString(pods));
    return "node %d  pod %s".formatted(nodeId, pods.getPodName(ordinal));
  }

  @Override
  public String readClusterId() throws IOException {
    return CertificateAuthority.readClusterId(secrets.getCaFile());
  }

  @Override
  public int findHighestNodeId() throws IOException {
    return secrets.findHighestNodeId();
  }

  /** Each change renews a missing directory, which holds nothing but issued files. */
  @Override
  public void requireAllDirectories() throws IOException {
    for (Map.Entry<Integer, Integer> pod : listUnrevokedPods().entrySet()) {
      if (!secrets.hasNodeFiles(pod.getValue())) {
        issueNodeFiles(pod.getKey(), pod.getValue());
      }
    }
  }

  @Override
  public int renewCertificates() throws IOException {
    SortedMap<Integer, Integer> nodeIds = listUnrevokedPods();
    for (Map.Entry<Integer, Integer> pod : nodeIds.entrySet()) {
      issueNodeFiles(pod.getKey(), pod.getValue());
    }
    return nodeIds.size();
  }

  /** Writes the nodes' Secret and that of the chart's hook, and returns their file. */
  Path writeSecrets() throws IOException {
    if (!Files.exists(secrets.getTokenFile(HOOK_TOKEN_NAME))) {
      // It needs only the status, and no stream or view can have this name.
      secrets.addToken(
          HOOK_TOKEN_NAME, List.of(Role.READ), entry -> entry.withLimits(List.of("-"), null, null));
    }
    requireAllDirectories();
    SortedMap<Integer, Integer> nodeIds = listUnrevokedPods();
    Map<String, String> files = new LinkedHashMap<>();
    files.put(
        PodTable.FILE_NAME,
        Deployment.YAML.writeValueAsString(
            new PodTable(pods.release(), pods.namespace(), nodeIds)));
    files.put(SETTINGS_FILE, Files.readString(secrets.getRoot().resolve(SETTINGS_FILE)));
    for (int nodeId : nodeIds.values()) {
      Path directory = secrets.getNodeDirectory(nodeId);
      for (String name : List.of(ClusterSecrets.CA_FILE, ClusterSecrets.TOKENS_FILE)) {
        files.putIfAbsent(name, Files.readString(directory.resolve(name)));
      }
      files.put(
          getSecretKey(nodeId, "pem"),
          Files.readString(directory.resolve(ClusterSecrets.CERTIFICATE_FILE)));
      files.put(
          getSecretKey(nodeId, "key"),
          Files.readString(directory.resolve(ClusterSecrets.KEY_FILE)));
    }
    Map<String, String> hookFiles =
        new TreeMap<>(
            Map.of(
                ClusterSecrets.CA_FILE,
                Files.readString(secrets.getRoot().resolve(ClusterSecrets.CA_FILE)),
                "token",
                Files.readString(secrets.getTokenFile(HOOK_TOKEN_NAME))));
    return secrets.writeSecretFile(
        "secret.yaml",
        formatSecret(pods.release(), files)
            + "---\n"
            + formatSecret(pods.release() + "-hook", hookFiles));
  }

  private String formatSecret(String name, Map<String, String> files) {
    Map<String, String> data = new LinkedHashMap<>(files);
    data.replaceAll((_, text) -> Base64.getEncoder().encodeToString(text.getBytes(UTF_8)));
    ObjectNode secret =
        Deployment.YAML.createObjectNode().put("apiVersion", "v1").put("kind", "Secret");
    secret.putObject("metadata").put("name", name).put("namespace", pods.namespace());
    return Deployment.YAML.writeValueAsString(secret.putPOJO("data", data));
  }

  private SortedMap<Integer, Integer> listUnrevokedPods() throws IOException {
    SortedMap<Integer, Integer> nodeIds = new TreeMap<>(pods.nodeIds());
    nodeIds.values().retainAll(Set.copyOf(secrets.listUnrevokedIds(findHighestNodeId())));
    return nodeIds;
  }

  private void issueNodeFiles(int ordinal, int nodeId) throws IOException {
    secrets.issueNodeFiles(readClusterId(), nodeId, pods.getPodHost(ordinal), pods.getHttpHost());
  }
}
