package io.freshpipe.client.routing;

/**
 * The connections of a {@link RoutingCore}. A connection delivers frames in order, and loses one
 * only by closing. No method may call the core before it returns.
 */
public interface ClientTransport {
  /**
   * Connects to {@code host:port} and performs the handshake. The outcome is {@link
   * RoutingCore#onConnected} or {@link RoutingCore#onDisconnected}. Ids are never reused.
   */
  void connect(long connectionId, String address);

  /** Sends one frame's payload on an established connection. */
  void send(long connectionId, byte[] payload);

  /** Closes a connection, if it is open. The core ignores its later events. */
  void close(long connectionId);
}
