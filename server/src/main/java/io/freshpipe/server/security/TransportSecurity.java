package io.freshpipe.server.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Secures a node's connections. The defaults, which do nothing, are for loopback only. */
public interface TransportSecurity {
  TransportSecurity PLAINTEXT = new TransportSecurity() {};

  /** Secures an accepted HTTP or Kafka connection. */
  default void acceptPublicConnection(ChannelPipeline pipeline) {}

  /**
   * Secures an accepted connection of the client protocol, on which a node may present its
   * certificate.
   */
  default void acceptClientConnection(ChannelPipeline pipeline) {}

  /** Secures an accepted connection on the peer port, which requires a certificate. */
  default void acceptPeerConnection(ChannelPipeline pipeline) {}

  /** Secures a connection to a peer, whose certificate must name the host of {@code address}. */
  default void dialPeer(ChannelPipeline pipeline, InetSocketAddress address) {}

  /** Secures a blocking connection to a peer, as {@link #dialPeer} does. */
  default Socket wrapPeerSocket(Socket socket, InetSocketAddress address) throws IOException {
    return socket;
  }

  /** Returns whether the other end has the certificate of a node that is not revoked. */
  default boolean hasNodeCertificate(Channel channel) {
    return false;
  }

  /** Returns why the other end may not act as node {@code nodeId}, or null if it may. */
  default @Nullable String findPeerRefusal(Channel channel, int nodeId) {
    return null;
  }

  /** Returns when the node's certificate expires, or null for plaintext. */
  default @Nullable Instant getCertificateExpiry() {
    return null;
  }

  /** Returns whether the certificate files are invalid, so that earlier ones are in force. */
  default boolean hasReloadFailed() {
    return false;
  }

  /** Returns the context of the node's own client, or null for plaintext. */
  default @Nullable SslContext getClientContext() {
    return null;
  }
}
