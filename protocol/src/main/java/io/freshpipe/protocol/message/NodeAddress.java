package io.freshpipe.protocol.message;

/** A node's id and its advertised {@code host:port} addresses. Node ids start at 1. */
public record NodeAddress(
    int id, String peerAddress, String clientAddress, String httpUrl, String kafkaAddress) {
  /** The id that stands for no node, such as an unknown leader. */
  public static final int NO_NODE = 0;
}
