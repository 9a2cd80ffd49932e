package io.freshpipe.cli.deploy;

import java.nio.file.Path;
import java.util.SortedMap;

/**
 * The node of each pod of a Helm release. A drained node's id never returns, but a StatefulSet
 * reuses its ordinals, so the two can differ.
 *
 * @param nodeIds the id of each pod's latest node, by the pod's ordinal
 */
record PodTable(String release, String namespace, SortedMap<Integer, Integer> nodeIds) {
  static final String FILE_NAME = "pods.yaml";

  static PodTable readTable(Path directory) {
    return Deployment.YAML.readValue(directory.resolve(FILE_NAME), PodTable.class);
  }

  String getPodName(int ordinal) {
    return release + "-" + ordinal;
  }

  /** Returns the pod's name in the chart's headless Service. */
  String getPodHost(int ordinal) {
    return "%s.%s.%s.svc".formatted(getPodName(ordinal), release, namespace);
  }

  /** Returns the name of the chart's Service for HTTP, which selects a ready pod. */
  String getHttpHost() {
    return "%s-http.%s.svc".formatted(release, namespace);
  }
}
