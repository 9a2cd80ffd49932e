package io.freshpipe.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.freshpipe.client.Credentials;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.server.config.SecurityFiles;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import io.freshpipe.server.network.FileServer;
import io.freshpipe.server.network.NettyPeerTransport;
import io.freshpipe.server.network.NodeLoop;
import io.freshpipe.server.network.PeerDirectory;
import io.freshpipe.server.network.SocketRemoteFiles;
import io.freshpipe.server.network.Sockets;
import io.freshpipe.server.process.SystemClock;
import io.freshpipe.server.security.NodeTls;
import io.freshpipe.server.security.TransportSecurity;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Dials one node's peer port on loopback, with valid and invalid identities. */
class PeerAuthenticationTest {
  private static final String CLUSTER_ID = "test";
  // A closed channel has no handlers, so its handshake's result is kept here.
  private static final AttributeKey<Future<Channel>> HANDSHAKE = AttributeKey.valueOf("handshake");

  @TempDir Path root;
  private final EventLoopGroup eventLoops = Sockets.createEventLoops("test", 2);
  private DataDirectory directory;
  private final Set<Integer> revokedIds = ConcurrentHashMap.newKeySet();
  private NodeTls listenerTls;
  private int port;

  @BeforeEach
  void startListener() throws IOException {
    for (String name : List.of("own", "other")) {
      new ClusterSecrets(Files.createDirectory(root.resolve(name))).generateSecrets(CLUSTER_ID);
    }
    directory = DataDirectory.openDirectory(root.resolve("data"), CLUSTER_ID, 1);
    NodeLoop loop = new NodeLoop(eventLoops.next(), new SystemClock(), _ -> {});
    listenerTls = createTls("own", 1);
    Channel listener =
        new NettyPeerTransport(loop, createPeers(1, "6 partitions", listenerTls))
            .bindListener(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                _ -> () -> {},
                new FileServer(new DiskFileStore(directory, 0), eventLoops, _ -> false, () -> {}));
    port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @AfterEach
  void stopListener() throws IOException {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    directory.close();
  }

  @Test
  void acceptsOnlyTheCertificateOfTheSendingNodeFromThisAuthority() throws IOException {
    assertThat(listFiles(createPeers(2, "", createTls("own", 2)))).isEmpty();
    assertThatIOException()
        .isThrownBy(() -> listFiles(createPeers(2, "", TransportSecurity.PLAINTEXT)));
    assertThatIOException().isThrownBy(() -> listFiles(createPeers(2, "", createTls("other", 2))));
    assertThatIOException()
        .isThrownBy(() -> listFiles(createPeers(2, "", createTls("own", 3))))
        .withMessageContaining("not that of node 2");
  }

  @Test
  void refusesARevokedNodeAndClosesItsConnections() throws IOException {
    NodeTls tls = createTls("own", 2);
    Channel channel = dialListener(tls, "localhost");
    assertThat(getHandshake(channel).awaitUninterruptibly().isSuccess()).isTrue();
    assertThat(listFiles(createPeers(2, "", tls))).isEmpty();
    listenerTls.closeRevokedConnections();
    assertThat(channel.closeFuture().awaitUninterruptibly(100)).isFalse();

    revokedIds.add(2);
    listenerTls.closeRevokedConnections();
    // The listener's own timeout for a hello is 10 s.
    assertThat(channel.closeFuture().awaitUninterruptibly(5000)).isTrue();
    assertThatIOException()
        .isThrownBy(() -> listFiles(createPeers(2, "", tls)))
        .withMessageContaining("node 2 was removed from the cluster");
    assertThat(listFiles(createPeers(3, "", createTls("own", 3)))).isEmpty();
  }

  @Test
  void aDialerClosesAConnectionToARevokedNode() throws IOException {
    revokedIds.add(1);
    assertThat(
            dialListener(createTls("own", 2), "localhost").closeFuture().awaitUninterruptibly(5000))
        .isTrue();
  }

  @Test
  void aNodeTrustsBothAuthoritiesOnlyDuringARotation() throws IOException {
    ClusterSecrets secrets = new ClusterSecrets(root.resolve("own"));
    secrets.addAuthority(CLUSTER_ID);
    NodeTls renewed = createTls("own", 1);
    assertThat(getHandshake(dialListener(renewed, "localhost")).awaitUninterruptibly().isSuccess())
        .isTrue();
    secrets.removeOldAuthorities();
    assertThat(
            getHandshake(dialListener(createTls("own", 2), "localhost"))
                .awaitUninterruptibly()
                .cause())
        .isInstanceOf(SSLHandshakeException.class);
  }

  @Test
  void refusesAClientWithoutACertificate() {
    TransportSecurity anonymous =
        new TransportSecurity() {
          @Override
          public Socket wrapPeerSocket(Socket socket, InetSocketAddress address)
              throws IOException {
            return Credentials.NONE
                .withCaFile(root.resolve("own/ca.pem"))
                .createHttpsContext()
                .getSocketFactory()
                .createSocket(socket, address.getHostString(), address.getPort(), true);
          }
        };
    assertThatIOException().isThrownBy(() -> listFiles(createPeers(2, "", anonymous)));
  }

  @Test
  void aDialerVerifiesTheHostName() throws IOException {
    NodeTls tls = createTls("own", 2);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      SSLSocket wrapped =
          (SSLSocket)
              tls.wrapPeerSocket(socket, InetSocketAddress.createUnresolved("other.invalid", port));
      assertThatIOException()
          .isThrownBy(wrapped::startHandshake)
          .withMessageContaining("other.invalid");
    }
    assertThat(getHandshake(dialListener(tls, "other.invalid")).awaitUninterruptibly().cause())
        .hasStackTraceContaining("other.invalid");
  }

  @Test
  void refusesAFounderThatWasFormattedDifferently() throws IOException {
    NodeTls tls = createTls("own", 2);
    assertThat(listFiles(createPeers(2, "6 partitions", tls))).isEmpty();
    assertThatIOException()
        .isThrownBy(() -> listFiles(createPeers(2, "7 partitions", tls)))
        .withMessageContaining(
            "node 1 was formatted for 6 partitions, but node 2 for 7 partitions");
  }

  private Channel dialListener(NodeTls tls, String expectedHost) {
    Channel channel =
        new Bootstrap()
            .group(eventLoops)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(InetAddress.getLoopbackAddress(), port)
            .syncUninterruptibly()
            .channel();
    channel
        .eventLoop()
        .submit(
            () -> {
              tls.dialPeer(
                  channel.pipeline(), InetSocketAddress.createUnresolved(expectedHost, port));
              channel
                  .attr(HANDSHAKE)
                  .set(channel.pipeline().get(SslHandler.class).handshakeFuture());
            })
        .syncUninterruptibly();
    return channel;
  }

  private static Future<Channel> getHandshake(Channel channel) {
    return channel.attr(HANDSHAKE).get();
  }

  private static List<FileStore.FileInfo> listFiles(PeerDirectory peers) throws IOException {
    return new SocketRemoteFiles(peers, _ -> false, _ -> false).listFiles(1, "a");
  }

  private PeerDirectory createPeers(
      int nodeId, String foundingDescription, TransportSecurity security) {
    return new PeerDirectory(
        CLUSTER_ID,
        foundingDescription,
        new NodeAddress(nodeId, "", "", "", ""),
        List.of(new NodeAddress(1, "127.0.0.1:" + port, "", "", "")),
        security);
  }

  /**
   * Issues a certificate from the named authority. The node always trusts the listener's authority.
   */
  private NodeTls createTls(String authorityName, int nodeId) throws IOException {
    ClusterSecrets secrets = new ClusterSecrets(root.resolve(authorityName));
    secrets.issueNodeFiles(CLUSTER_ID, nodeId, "localhost");
    Path files = secrets.getNodeDirectory(nodeId);
    return new NodeTls(
        new SecurityFiles(
            root.resolve("own/ca.pem"),
            files.resolve("node.pem"),
            files.resolve("node.key"),
            files.resolve("tokens.yaml")),
        CLUSTER_ID,
        nodeId,
        revokedIds::contains);
  }
}
