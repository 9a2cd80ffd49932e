package io.freshpipe.cli.cluster;

/**
 * A node's entry in {@code cluster.json}.
 *
 * @param pid the process that was started last, or 0 before the first start
 */
public record LocalNode(
    int id,
    long pid,
    String httpUrl,
    String kafkaAddress,
    String clientAddress,
    String dataDir,
    String configFile,
    String logFile) {}
