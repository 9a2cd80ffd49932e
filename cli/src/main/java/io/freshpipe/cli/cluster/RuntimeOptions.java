package io.freshpipe.cli.cluster;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.server.config.DataSizes;
import io.freshpipe.server.config.NodeConfigFile;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a local cluster that may change between restarts.
 *
 * @param admissionPolicy the nodes' {@code admission_policy}, or null for the default
 * @param cpuList the CPUs of all nodes in the syntax of {@code taskset -c}, or null for any
 * @param memoryLimitBytes each node's {@code memory_limit}, or null for a share of the machine
 * @param nodeConfig YAML with further keys of each {@code node.yaml}, or null
 */
public record RuntimeOptions(
    boolean faultInjection,
    @Nullable String admissionPolicy,
    @Nullable String cpuList,
    @Nullable Long memoryLimitBytes,
    @Nullable String nodeConfig) {
  public static final RuntimeOptions DEFAULT = new RuntimeOptions(false, null, null, null, null);

  // Checked here, so that an invalid value is never stored in cluster.json.
  public RuntimeOptions {
    NodeProcesses.countCpus(cpuList);
    if (admissionPolicy != null) {
      NodeConfigFile.parseAdmissionPolicy(admissionPolicy);
    }
    if (memoryLimitBytes != null && memoryLimitBytes < NodeConfigFile.MIN_MEMORY_LIMIT_BYTES) {
      throw new CommandException(
          "--memory-limit must be at least %s, but is %d bytes"
              .formatted(
                  DataSizes.formatSize(NodeConfigFile.MIN_MEMORY_LIMIT_BYTES), memoryLimitBytes));
    }
  }
}
