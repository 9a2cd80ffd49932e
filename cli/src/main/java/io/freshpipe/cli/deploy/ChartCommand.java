package io.freshpipe.cli.deploy;

import io.freshpipe.cli.admin.ApiClient;
import io.freshpipe.cli.admin.CredentialOptions;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.Credentials;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.config.NodeEndpoint;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;

/** The commands that the pods of the Helm chart run. */
@Command(
    name = "chart",
    hidden = true,
    description = "Runs in the pods of the Helm chart.",
    footer = {"%nExample:", "  freshpipe chart configure --help"},
    subcommands = {ChartCommand.Configure.class, ChartCommand.CheckDrained.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ChartCommand {
  private ChartCommand() {}

  @Command(
      name = "configure",
      description = "Writes the node.yaml of a pod.",
      footer = {
        "%nExample:",
        "  freshpipe chart configure --secret-dir /etc/freshpipe --pod kestrel-1 \\",
        "    --base-port 7001 --data-dir data --output node.yaml"
      })
  static final class Configure implements Callable<Integer> {
    private static final TypeReference<LinkedHashMap<String, Object>> MAP_TYPE =
        new TypeReference<>() {};
    private static final Duration CLAIM_POLL_INTERVAL = Duration.ofSeconds(2);

    @Spec CommandSpec spec;

    @Option(names = "--secret-dir", required = true, description = "The nodes' Secret.")
    Path secretDirectory;

    @Option(names = "--pod", required = true, description = "The StatefulSet's pod.")
    String podName;

    @Option(names = "--base-port", required = true, description = "The HTTP port of every pod.")
    int basePort;

    @Option(names = "--data-dir", required = true, description = "The node's data_dir.")
    Path dataDirectory;

    @Option(names = "--output", required = true, description = "The file to write.")
    Path outputFile;

    @Option(names = "--settings", description = "Keys that override those of settings.yaml.")
    String settings = "{}";

    @Option(names = "--founding-count", description = "Lists that many pods as founding nodes.")
    int foundingCount;

    @Option(names = "--machine", description = "The Kubernetes Node.")
    @Nullable String machine;

    @Option(names = "--zone-label", description = "The label of that Node that has its zone.")
    @Nullable String zoneLabel;

    @Option(names = "--account-dir", description = "The ca.crt and token for the API server.")
    Path accountDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
      PodTable pods = PodTable.readTable(secretDirectory);
      NodeEndpoint own = createEndpoint(pods, parseOrdinal(podName));
      Map<String, Object> config =
          Deployment.YAML.readValue(
              secretDirectory.resolve(KubernetesDeployment.SETTINGS_FILE), MAP_TYPE);
      config.putAll(Deployment.YAML.readValue(settings, MAP_TYPE));
      config.put("node_id", own.id());
      config.put("advertised_host", own.host());
      config.put("base_port", basePort);
      config.put("data_dir", dataDirectory.toString());
      config.put("machine", machine == null ? own.machine() : machine);
      config.put("zone", zoneLabel == null ? own.zone() : fetchZone(zoneLabel, own.zone()));
      config.put(
          "security",
          Map.of(
              "ca_file", getSecretPath(ClusterSecrets.CA_FILE),
              "tokens_file", getSecretPath(ClusterSecrets.TOKENS_FILE),
              "certificate_file", getSecretPath(KubernetesDeployment.getSecretKey(own.id(), "pem")),
              "key_file", getSecretPath(KubernetesDeployment.getSecretKey(own.id(), "key"))));
      // A running node has no founding_nodes, so that `format` refuses its configuration.
      List<Integer> ordinals =
          foundingCount == 0
              ? List.copyOf(pods.nodeIds().keySet())
              : IntStream.rangeClosed(1, foundingCount).boxed().toList();
      config.put(
          foundingCount == 0 ? "seeds" : "founding_nodes",
          ordinals.stream().map(ordinal -> createEndpoint(pods, ordinal)).toList());
      Files.writeString(outputFile, Deployment.YAML.writeValueAsString(config));
      NodeConfigFile.readConfig(outputFile);
      if (foundingCount > 0) {
        waitForClaims(pods);
      }
      return ExitCode.OK;
    }

    private NodeEndpoint createEndpoint(PodTable pods, int ordinal) {
      Integer nodeId = pods.nodeIds().get(ordinal);
      if (nodeId == null) {
        throw new CommandException(
            "the Secret has no node for the pod %s; run 'freshpipe init add-node', and apply secret.yaml"
                .formatted(pods.getPodName(ordinal)));
      }
      String host = pods.getPodHost(ordinal);
      return new NodeEndpoint(nodeId, host, basePort, host, NodeConfigFile.DEFAULT_ZONE);
    }

    private String getSecretPath(String key) {
      return secretDirectory.resolve(key).toString();
    }

    /**
     * A finished pod counts for neither anti-affinity nor the spread over zones, so each Job keeps
     * its Kubernetes Node until all have a volume.
     */
    private void waitForClaims(PodTable pods) throws IOException, InterruptedException {
      for (int ordinal = 1; ordinal <= foundingCount; ordinal++) {
        String name = "data-" + pods.getPodName(ordinal);
        String path =
            "/api/v1/namespaces/%s/persistentvolumeclaims/%s".formatted(pods.namespace(), name);
        spec.commandLine().getErr().println("Waiting until the claim " + name + " is bound");
        while (fetchResource(path, "the claim " + name).at("/spec/volumeName").isMissingNode()) {
          Thread.sleep(CLAIM_POLL_INTERVAL);
        }
      }
    }

    private String fetchZone(String label, String defaultZone) throws IOException {
      return fetchResource("/api/v1/nodes/" + machine, "the zone of the Kubernetes Node " + machine)
          .at("/metadata/labels")
          .path(label)
          .asString(defaultZone);
    }

    /** It reads the token each time, since the kubelet replaces it. */
    private JsonNode fetchResource(String path, String description) throws IOException {
      String address =
          NetUtil.toSocketAddressString(
              System.getenv("KUBERNETES_SERVICE_HOST"),
              Integer.parseInt(System.getenv("KUBERNETES_SERVICE_PORT")));
      Credentials credentials =
          Credentials.NONE
              .withCaFile(accountDirectory.resolve("ca.crt"))
              .withToken(Files.readString(accountDirectory.resolve("token")).strip());
      try (ApiClient api = new ApiClient("https://" + address, credentials)) {
        return api.callRoute("GET", path);
      } catch (CommandException e) {
        throw new CommandException("cannot read " + description + ": " + e.getMessage());
      }
    }
  }

  @Command(
      name = "check-drained",
      description = "Fails if a pod beyond --node-count has a node that is not drained.",
      footer = {
        "%nExample:",
        "  freshpipe chart check-drained --url https://localhost:7001 --node-count 5"
      })
  static final class CheckDrained implements Callable<Integer> {
    @Option(names = "--url", required = true, split = ",", description = "Tried in order.")
    List<String> urls;

    @Option(names = "--node-count", required = true, description = "The new number of pods.")
    int nodeCount;

    @Mixin CredentialOptions credentialOptions;

    @Override
    public Integer call() {
      for (JsonNode node : fetchNodes()) {
        if (!node.path("state").asString().equals("REMOVED")) {
          String podName =
              URI.create(node.path("http_url").asString()).getHost().split("\\.", 2)[0];
          if (parseOrdinal(podName) > nodeCount) {
            throw new CommandException(
                "nodeCount=%d would remove the pod %s; run 'freshpipe drain %d --wait' first"
                    .formatted(nodeCount, podName, node.path("id").asInt()));
          }
        }
      }
      return ExitCode.OK;
    }

    private JsonNode fetchNodes() {
      List<String> errors = new ArrayList<>();
      for (String url : urls) {
        try (ApiClient api = new ApiClient(url, credentialOptions.readCredentials())) {
          JsonNode nodes = api.callRoute("GET", "/v1/status").path("nodes");
          if (!nodes.isEmpty()) {
            return nodes;
          }
          errors.add(url + " has no metadata yet");
        } catch (CommandException e) {
          errors.add(e.getMessage());
        }
      }
      throw new CommandException("cannot check that the removed pods are drained: " + errors);
    }
  }

  private static int parseOrdinal(String podName) {
    return Integer.parseInt(podName.substring(podName.lastIndexOf('-') + 1));
  }
}
