package io.freshpipe.cli.deploy;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.core.compute.pipeline.DurationParser;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.server.security.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A subcommand of {@code init} that changes the files of an existing cluster. */
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
abstract class UpdateCommand implements Callable<Integer> {
  private static final String COPY_TOKENS =
      " Copy tokens.yaml to every node; a node reloads it within 2 s.";
  private static final String COPY_CA_FILE =
      " Copy ca.pem to every client and node; a node reloads it within 2 s.";

  @Spec CommandSpec spec;

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory that 'freshpipe init' wrote.")
  Path outputDirectory;

  /** Changes the files, and returns the message to print. */
  abstract String updateFiles(ClusterSecrets secrets) throws IOException;

  @Override
  public Integer call() throws IOException {
    ClusterSecrets secrets = new ClusterSecrets(outputDirectory);
    PrintWriter output = spec.commandLine().getOut();
    output.println(updateFiles(secrets));
    KubernetesDeployment kubernetes = KubernetesDeployment.findDeployment(secrets);
    if (kubernetes != null) {
      output.println(
          "To copy the files to the pods: kubectl apply -f " + kubernetes.writeSecrets());
    }
    output.flush();
    return ExitCode.OK;
  }

  @Command(
      name = "add-node",
      description = "Generates the directory of a node that joins the cluster.",
      footer = {"%nExample:", "  freshpipe init add-node pipe-d --output-dir kestrel"})
  static final class AddNode extends UpdateCommand {
    @Parameters(
        paramLabel = "HOST",
        arity = "0..1",
        description = "The machine's name or address. Omit it for Kubernetes.")
    @Nullable String host;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "Default: the next free one on the host.")
    @Nullable Integer basePort;

    @Option(names = "--zone", paramLabel = "ZONE", description = "The host's failure zone.")
    @Nullable String zone;

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        description = "replica or index. Default: replica.")
    NodeRole role = NodeRole.REPLICA;

    @Override
    String updateFiles(ClusterSecrets secrets) throws IOException {
      KubernetesDeployment kubernetes = KubernetesDeployment.findDeployment(secrets);
      if (kubernetes != null) {
        if (host != null || basePort != null || zone != null || role != NodeRole.REPLICA) {
          throw new ParameterException(
              spec.commandLine(),
              "on Kubernetes, add-node takes no HOST, --base-port, --zone or --role");
        }
        return kubernetes.addNode()
            + "\nOnce the pods have the files, raise the chart's nodeCount.";
      }
      if (host == null) {
        throw new ParameterException(spec.commandLine(), "HOST is required");
      }
      Deployment deployment = new Deployment(secrets);
      return deployment.describeNode(deployment.addNode(host, basePort, zone, role))
          + "\nCopy the directory to the host, and run 'freshpipe node --config node.yaml' without formatting.";
    }
  }

  @Command(
      name = "revoke-node",
      description =
          "Revokes every certificate of a node, for good, by rotating the authority. Drain a healthy node first.",
      footer = {"%nExample:", "  freshpipe init revoke-node 4 --output-dir kestrel"})
  static final class RevokeNode extends UpdateCommand {
    @Parameters(paramLabel = "NODE", description = "The node's id.")
    int nodeId;

    @Override
    String updateFiles(ClusterSecrets secrets) throws IOException {
      NodeIssuer deployment = NodeIssuer.openDirectory(secrets);
      int highestId = deployment.findHighestNodeId();
      secrets.revokeNode(nodeId, highestId);
      int renewedCount = deployment.renewCertificates();
      List<Integer> missingIds =
          secrets.listUnrevokedIds(highestId).stream()
              .filter(id -> !secrets.hasNodeFiles(id))
              .toList();
      return "Revoked node %d, and renewed %d certificates with a new authority. Copy each other node's directory to it; a node reloads its files within 2 s.%s Then give every client %s."
          .formatted(
              nodeId,
              renewedCount,
              missingIds.isEmpty()
                  ? ""
                  : " The directories of the nodes "
                      + missingIds
                      + " are missing: copy them back, run 'freshpipe init renew', and copy again.",
              secrets.getCaFile());
    }
  }

  @Command(
      name = "add-authority",
      description =
          "Starts a rotation: generates a certificate authority, and keeps the old one trusted.",
      footer = {"%nExample:", "  freshpipe init add-authority --output-dir kestrel"})
  static final class AddAuthority extends UpdateCommand {
    @Override
    String updateFiles(ClusterSecrets secrets) throws IOException {
      NodeIssuer deployment = NodeIssuer.openDirectory(secrets);
      String clusterId = deployment.readClusterId();
      deployment.requireAllDirectories();
      secrets.addAuthority(clusterId);
      return "Added an authority." + COPY_CA_FILE + " Then run 'freshpipe init renew'.";
    }
  }

  @Command(
      name = "remove-old-authorities",
      description = "Ends a rotation: leaves only the newest certificate authority trusted.",
      footer = {"%nExample:", "  freshpipe init remove-old-authorities --output-dir kestrel"})
  static final class RemoveOldAuthorities extends UpdateCommand {
    @Override
    String updateFiles(ClusterSecrets secrets) throws IOException {
      NodeIssuer.openDirectory(secrets).requireAllDirectories();
      secrets.removeOldAuthorities();
      return "Only the newest authority is trusted." + COPY_CA_FILE;
    }
  }

  @Command(
      name = "add-token",
      description = "Generates a token.",
      footer = {
        "%nExample:",
        "  freshpipe init add-token scorer --roles read --output-dir kestrel"
      })
  static final class AddToken extends UpdateCommand {
    @Parameters(
        paramLabel = "NAME",
        description = "The name under which the token's admin actions are logged.")
    String name;

    @Option(
        names = "--roles",
        paramLabel = "ROLE",
        split = ",",
        required = true,
        description = "Any of read, write, export, deploy and admin.")
    List<Role> roles;

    @Option(
        names = "--names",
        paramLabel = "PATTERN",
        split = ",",
        description = "The only streams, tables and views that it may use, such as 'fraud_*'.")
    @Nullable List<String> names;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        description = "How long it is valid, such as 90d. By default it does not expire.")
    @Nullable String lifetime;

    @Option(
        names = "--max-requests-per-second",
        paramLabel = "COUNT",
        description = "The limit on its requests to each node.")
    @Nullable Integer maxRequestsPerSecond;

    @Override
    String updateFiles(ClusterSecrets secrets) throws IOException {
      Instant expiryTime = lifetime == null ? null : computeExpiryTime(lifetime);
      Path file =
          secrets.addToken(
              name, roles, entry -> entry.withLimits(names, expiryTime, maxRequestsPerSecond));
      return "The token is in "
          + file
          + (expiryTime == null ? "" : ", and expires at " + expiryTime)
          + "."
          + COPY_TOKENS;
    }

    private static Instant computeExpiryTime(String lifetime) {
      try {
        return Instant.ofEpochMilli(
            System.currentTimeMillis() + DurationParser.parseMillis(lifetime));
      } catch (IllegalArgumentException e) {
        throw new CommandException("--expires-in: " + e.getMessage());
      }
    }
  }

  @Command(
      name = "remove-token",
      description = "Revokes a token.",
      footer = {"%nExample:", "  freshpipe init remove-token scorer --output-dir kestrel"})
  static final class RemoveToken extends UpdateCommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    String name;

    @Override
    String updateFiles(ClusterSecrets secrets) throws IOException {
      secrets.removeToken(name);
      return "Removed the token '" + name + "'." + COPY_TOKENS;
    }
  }

  @Command(
      name = "renew",
      description = "Issues a new key and certificate for every node.",
      footer = {"%nExample:", "  freshpipe init renew --output-dir kestrel"})
  static final class Renew extends UpdateCommand {
    @Override
    String updateFiles(ClusterSecrets secrets) throws IOException {
      NodeIssuer deployment = NodeIssuer.openDirectory(secrets);
      deployment.requireAllDirectories();
      return "Renewed "
          + deployment.renewCertificates()
          + " certificates. Copy node.pem and node.key to each node; a node reloads them within 2 s.";
    }
  }
}
