package io.freshpipe.cli.deploy;

import java.io.IOException;

/** What the subcommands of {@code init} need to know about a directory's nodes. */
sealed interface NodeIssuer permits Deployment, KubernetesDeployment {
  static NodeIssuer openDirectory(ClusterSecrets secrets) throws IOException {
    KubernetesDeployment kubernetes = KubernetesDeployment.findDeployment(secrets);
    return kubernetes == null ? new Deployment(secrets) : kubernetes;
  }

  String readClusterId() throws IOException;

  int findHighestNodeId() throws IOException;

  /** Fails if a node that is not revoked has no directory, since a change would omit it. */
  void requireAllDirectories() throws IOException;

  /** Issues new files to each node that has a directory, and returns their number. */
  int renewCertificates() throws IOException;
}
