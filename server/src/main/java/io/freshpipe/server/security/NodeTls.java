package io.freshpipe.server.security;

import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.server.config.ConfigException;
import io.freshpipe.server.config.SecurityFiles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TLS 1.3 with a node's certificate. Only the cluster's certificate authority is trusted. */
public final class NodeTls implements TransportSecurity {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeTls.class);
  // A connection to a silent peer must close promptly, with or without its close_notify.
  private static final long CLOSE_TIMEOUT_MILLIS = 100;

  /**
   * A handshake's signatures take up to 100 ms in cold code, which the node's event loop cannot
   * spare.
   */
  private static final Executor HANDSHAKE_EXECUTOR = ForkJoinPool.commonPool();

  private final Pattern nodeSubjectPattern;
  private final IntPredicate isNodeRevoked;
  private final SecurityFiles files;
  private final X500Principal subject;
  // The open connections whose other end has a node certificate, with its node id.
  private final Map<Channel, Integer> nodeConnections = new ConcurrentHashMap<>();
  private volatile TlsContexts contexts;
  private List<String> loadedTexts;
  private volatile @Nullable String lastFailure;

  /**
   * Loads the node's certificate and key.
   *
   * @param isNodeRevoked whether the certificates of a node id are refused; any thread calls it
   */
  public NodeTls(SecurityFiles files, String clusterId, int nodeId, IntPredicate isNodeRevoked)
      throws IOException {
    this.nodeSubjectPattern =
        Pattern.compile("CN=node-([1-9]\\d{0,6}),O=" + Pattern.quote(clusterId));
    this.isNodeRevoked = isNodeRevoked;
    this.files = files;
    this.subject = createSubject(clusterId, nodeId);
    loadedTexts = readFileTexts(files);
    contexts = TlsContexts.loadContexts(files, subject);
    if (Files.getPosixFilePermissions(files.keyFile()).contains(PosixFilePermission.OTHERS_READ)) {
      LOGGER.warn("Every user can read {}; set its mode to 0600", files.keyFile());
    }
  }

  /** Returns the subject that the certificate of a node must have. */
  public static X500Principal createSubject(String clusterId, int nodeId) {
    return new X500Principal("CN=node-" + nodeId + ",O=" + clusterId);
  }

  /** Reads the first certificate of a PEM file. */
  public static X509Certificate readCertificate(Path file) throws IOException {
    return TlsContexts.readCertificates(file)[0];
  }

  @Override
  public void acceptPublicConnection(ChannelPipeline pipeline) {
    addHandler(pipeline, contexts.publicContext().newHandler(pipeline.channel().alloc()));
  }

  @Override
  public void acceptClientConnection(ChannelPipeline pipeline) {
    addHandler(
        pipeline,
        contexts
            .clientListenerContext()
            .newHandler(pipeline.channel().alloc(), HANDSHAKE_EXECUTOR));
    trackNodeConnection(pipeline, /* isDialer= */ false);
  }

  @Override
  public void acceptPeerConnection(ChannelPipeline pipeline) {
    addHandler(
        pipeline,
        contexts.peerListenerContext().newHandler(pipeline.channel().alloc(), HANDSHAKE_EXECUTOR));
    trackNodeConnection(pipeline, /* isDialer= */ false);
  }

  @Override
  public void dialPeer(ChannelPipeline pipeline, InetSocketAddress address) {
    addHandler(
        pipeline,
        contexts
            .dialerContext()
            .newHandler(
                pipeline.channel().alloc(),
                address.getHostString(),
                address.getPort(),
                HANDSHAKE_EXECUTOR));
    trackNodeConnection(pipeline, /* isDialer= */ true);
  }

  @Override
  public Socket wrapPeerSocket(Socket socket, InetSocketAddress address) throws IOException {
    SSLSocket tlsSocket =
        (SSLSocket)
            contexts
                .socketContext()
                .getSocketFactory()
                .createSocket(socket, address.getHostString(), address.getPort(), true);
    SSLParameters parameters = tlsSocket.getSSLParameters();
    parameters.setProtocols(new String[] {TlsContexts.PROTOCOL});
    parameters.setEndpointIdentificationAlgorithm(TlsContexts.HOST_NAME_VERIFICATION);
    tlsSocket.setSSLParameters(parameters);
    return tlsSocket;
  }

  @Override
  public boolean hasNodeCertificate(Channel channel) {
    int peerId = getPeerNodeId(channel);
    return peerId != NodeAddress.NO_NODE && !isNodeRevoked.test(peerId);
  }

  @Override
  public @Nullable String findPeerRefusal(Channel channel, int nodeId) {
    int peerId = getPeerNodeId(channel);
    if (peerId == NodeAddress.NO_NODE || peerId != nodeId) {
      return "the certificate is not that of node " + nodeId;
    }
    return isNodeRevoked.test(nodeId)
        ? "node " + nodeId + " was removed from the cluster, so its certificate is revoked"
        : null;
  }

  @Override
  public Instant getCertificateExpiry() {
    return contexts.certificateExpiry();
  }

  @Override
  public SslContext getClientContext() {
    return new CurrentSslContext(() -> contexts.dialerContext());
  }

  @Override
  public boolean hasReloadFailed() {
    return lastFailure != null;
  }

  /**
   * Uses changed files for new connections. Invalid or partly copied ones leave the previous
   * certificates in force. One thread calls this.
   */
  public void reloadCertificates() {
    try {
      List<String> texts = readFileTexts(files);
      if (!texts.equals(loadedTexts)) {
        contexts = TlsContexts.loadContexts(files, subject);
        loadedTexts = texts;
        LOGGER.info(
            "Loaded the certificates from {} and {}", files.certificateFile(), files.caFile());
      }
      lastFailure = null;
    } catch (IOException | ConfigException exception) {
      if (!exception.toString().equals(lastFailure)) {
        lastFailure = exception.toString();
        LOGGER.warn(
            "Reloading the certificates failed; the last valid ones stay in force: {}",
            lastFailure);
      }
    }
  }

  /** Closes the connections of the nodes that were revoked after they connected. */
  public void closeRevokedConnections() {
    nodeConnections.forEach(
        (channel, peerId) -> {
          if (isNodeRevoked.test(peerId)) {
            ChannelFuture _ = channel.close();
          }
        });
  }

  /**
   * Registers a connection for {@link #closeRevokedConnections} after its handshake. A dialer
   * closes one with a revoked node at once; a listener first tells that node why it is refused.
   */
  private void trackNodeConnection(ChannelPipeline pipeline, boolean isDialer) {
    Channel channel = pipeline.channel();
    Future<Channel> _ =
        pipeline
            .get(SslHandler.class)
            .handshakeFuture()
            .addListener(
                handshake -> {
                  int peerId = handshake.isSuccess() ? getPeerNodeId(channel) : NodeAddress.NO_NODE;
                  if (peerId == NodeAddress.NO_NODE) {
                    return;
                  }
                  nodeConnections.put(channel, peerId);
                  ChannelFuture _ =
                      channel.closeFuture().addListener(_ -> nodeConnections.remove(channel));
                  if (isDialer && isNodeRevoked.test(peerId)) {
                    ChannelFuture _ = channel.close();
                  }
                });
  }

  /** Returns the node id in the verified certificate, or {@link NodeAddress#NO_NODE}. */
  private int getPeerNodeId(Channel channel) {
    try {
      Matcher subject =
          nodeSubjectPattern.matcher(
              channel
                  .pipeline()
                  .get(SslHandler.class)
                  .engine()
                  .getSession()
                  .getPeerPrincipal()
                  .getName());
      return subject.matches() ? Integer.parseInt(subject.group(1)) : NodeAddress.NO_NODE;
    } catch (SSLPeerUnverifiedException exception) {
      return NodeAddress.NO_NODE;
    }
  }

  private static void addHandler(ChannelPipeline pipeline, SslHandler handler) {
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
    pipeline.addFirst(handler);
  }

  private static List<String> readFileTexts(SecurityFiles files) throws IOException {
    List<String> texts = new ArrayList<>();
    for (Path file : List.of(files.caFile(), files.certificateFile(), files.keyFile())) {
      texts.add(Files.readString(file, StandardCharsets.ISO_8859_1));
    }
    return texts;
  }
}
