package io.freshpipe.server.security;

import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.server.config.ConfigException;
import io.freshpipe.server.config.SecurityFiles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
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
  private static final String PROTOCOL = "TLSv1.3";
  private static final String HOST_NAME_VERIFICATION = "HTTPS";
  private static final Pattern PRIVATE_KEY_PATTERN =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");
  // A connection to a silent peer must close promptly, with or without its close_notify.
  private static final long CLOSE_TIMEOUT_MILLIS = 100;
  private static final Duration EXPIRY_WARNING_TIME = Duration.ofDays(30);

  /**
   * A handshake's signatures take up to 100 ms in cold code, which the node's event loop cannot
   * spare.
   */
  private static final Executor HANDSHAKE_EXECUTOR = ForkJoinPool.commonPool();

  private final Pattern nodeSubjectPattern;
  private final IntPredicate isNodeRevoked;
  private final Instant certificateExpiry;
  // The open connections whose other end has a node certificate, with its node id.
  private final Map<Channel, Integer> nodeConnections = new ConcurrentHashMap<>();
  private final SslContext publicContext;
  private final SslContext clientListenerContext;
  private final SslContext peerListenerContext;
  private final SslContext dialerContext;
  private final SSLContext socketContext;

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
    certificateExpiry = checkCertificate(files, createSubject(clusterId, nodeId));
    if (Files.getPosixFilePermissions(files.keyFile()).contains(PosixFilePermission.OTHERS_READ)) {
      LOGGER.warn("Every user can read {}; set its mode to 0600", files.keyFile());
    }
    X509Certificate[] chain = readCertificates(files.certificateFile());
    PrivateKey key = readPrivateKey(files.keyFile(), chain[0].getPublicKey().getAlgorithm());
    try {
      SslContextBuilder listener =
          SslContextBuilder.forServer(key, chain)
              .trustManager(files.caFile().toFile())
              .protocols(PROTOCOL);
      publicContext = listener.clientAuth(ClientAuth.NONE).build();
      clientListenerContext = listener.clientAuth(ClientAuth.OPTIONAL).build();
      peerListenerContext = listener.clientAuth(ClientAuth.REQUIRE).build();
      SslContextBuilder dialer =
          SslContextBuilder.forClient()
              .keyManager(key, chain)
              .trustManager(files.caFile().toFile())
              .protocols(PROTOCOL)
              .endpointIdentificationAlgorithm(HOST_NAME_VERIFICATION);
      dialerContext = dialer.build();
      socketContext = ((JdkSslContext) dialer.sslProvider(SslProvider.JDK).build()).context();
    } catch (IllegalArgumentException exception) {
      throw new IOException("security: " + exception.getMessage(), exception);
    }
  }

  /** Returns the subject that the certificate of a node must have. */
  public static X500Principal createSubject(String clusterId, int nodeId) {
    return new X500Principal("CN=node-" + nodeId + ",O=" + clusterId);
  }

  /** Reads the first certificate of a PEM file. */
  public static X509Certificate readCertificate(Path file) throws IOException {
    return readCertificates(file)[0];
  }

  @Override
  public void acceptPublicConnection(ChannelPipeline pipeline) {
    addHandler(pipeline, publicContext.newHandler(pipeline.channel().alloc()));
  }

  @Override
  public void acceptClientConnection(ChannelPipeline pipeline) {
    addHandler(
        pipeline, clientListenerContext.newHandler(pipeline.channel().alloc(), HANDSHAKE_EXECUTOR));
    trackNodeConnection(pipeline, /* isDialer= */ false);
  }

  @Override
  public void acceptPeerConnection(ChannelPipeline pipeline) {
    addHandler(
        pipeline, peerListenerContext.newHandler(pipeline.channel().alloc(), HANDSHAKE_EXECUTOR));
    trackNodeConnection(pipeline, /* isDialer= */ false);
  }

  @Override
  public void dialPeer(ChannelPipeline pipeline, InetSocketAddress address) {
    addHandler(
        pipeline,
        dialerContext.newHandler(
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
            socketContext
                .getSocketFactory()
                .createSocket(socket, address.getHostString(), address.getPort(), true);
    SSLParameters parameters = tlsSocket.getSSLParameters();
    parameters.setProtocols(new String[] {PROTOCOL});
    parameters.setEndpointIdentificationAlgorithm(HOST_NAME_VERIFICATION);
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
    return certificateExpiry;
  }

  @Override
  public SslContext getClientContext() {
    return dialerContext;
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

  /** Returns at least one certificate. */
  private static X509Certificate[] readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      X509Certificate[] certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
      if (certificates.length == 0) {
        throw new CertificateException("the file is empty");
      }
      return certificates;
    } catch (GeneralSecurityException exception) {
      throw new IOException(file + " is not a PEM certificate", exception);
    }
  }

  /** Netty's own reader would load BouncyCastle, which adds about a second to a node's start. */
  private static PrivateKey readPrivateKey(Path file, String algorithm) throws IOException {
    Matcher pem = PRIVATE_KEY_PATTERN.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    try {
      byte[] encoding = Base64.getMimeDecoder().decode(pem.find() ? pem.group(1) : "");
      return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoding));
    } catch (GeneralSecurityException | IllegalArgumentException exception) {
      throw new IOException(
          "%s is not an unencrypted PKCS #8 PEM key for the certificate's algorithm %s"
              .formatted(file, algorithm),
          exception);
    }
  }

  /** Checks the subject of the node's certificate, and returns its expiry. */
  private static Instant checkCertificate(SecurityFiles files, X500Principal expectedSubject)
      throws IOException {
    X509Certificate certificate = readCertificate(files.certificateFile());
    if (!certificate.getSubjectX500Principal().getName().equals(expectedSubject.getName())) {
      throw new ConfigException(
          "%s has the subject '%s', but node_id and cluster_id require '%s'"
              .formatted(
                  files.certificateFile(),
                  certificate.getSubjectX500Principal().getName(),
                  expectedSubject.getName()));
    }
    Instant expiry = certificate.getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now().plus(EXPIRY_WARNING_TIME))) {
      LOGGER.warn(
          "{} is valid only until {}; renew it with 'freshpipe init renew'",
          files.certificateFile(),
          expiry);
    }
    return expiry;
  }
}
