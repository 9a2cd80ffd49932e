package io.freshpipe.cli.cluster;

import io.freshpipe.server.config.NodeEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Keeps two processes from choosing the same ports, which are unbound until a node has started. A
 * reservation is a socket on the unused port after a node's own, and lasts until this process
 * exits.
 */
final class PortReservations {
  // Garbage collection would close the sockets.
  private static final List<ServerSocket> SOCKETS = new CopyOnWriteArrayList<>();

  private PortReservations() {}

  /** Reserves the ports of {@code endpoint}, and returns false if one is in use or reserved. */
  static boolean tryReservePorts(NodeEndpoint endpoint) {
    try {
      SOCKETS.add(
          new ServerSocket(
              endpoint.basePort() + NodeEndpoint.PORT_COUNT, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException exception) {
      return false;
    }
    return NodeProbes.findUnavailablePort(endpoint).isEmpty();
  }
}
