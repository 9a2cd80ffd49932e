package io.freshpipe.cli.deploy;

/** The limits and defaults of a new cluster, whether it is deployed or local. */
public final class ClusterLayout {
  public static final int MIN_NODE_COUNT = 3;
  public static final int MAX_NODE_COUNT = 1000;
  public static final int PARTITIONS_PER_NODE = 20;

  /** The distance between the base ports of two nodes on one host. */
  public static final int PORT_STRIDE = 10;

  private ClusterLayout() {}
}
