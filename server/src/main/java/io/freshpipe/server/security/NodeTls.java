package io.freshpipe.server.security;

import io.freshpipe.server.config.ConfigException;
import io.freshpipe.server.config.SecurityFiles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.security.auth.x500.X500Principal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TLS 1.3 with a node's certificate. Only the cluster's certificate authority is trusted. */
public final class NodeTls implements TransportSecurity {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeTls.class);
  private static final String PROTOCOL = "TLSv1.3";
  private static final String HOST_NAME_VERIFICATION = "HTTPS";
  // A connection to a silent peer must close promptly, with or without its close_notify.
  private static final long CLOSE_TIMEOUT_MILLIS = 100;
  private static final Duration EXPIRY_WARNING_TIME = Duration.ofDays(30);

  private final String clusterId;
  private final SslContext publicContext;
  private final SslContext clientListenerContext;
  private final SslContext peerListenerContext;
  private final SslContext dialerContext;
  private final SSLContext socketContext;

  public NodeTls(SecurityFiles files, String clusterId, int nodeId) throws IOException {
    this.clusterId = clusterId;
    checkCertificate(files, createSubject(clusterId, nodeId));
    if (Files.getPosixFilePermissions(files.keyFile()).contains(PosixFilePermission.OTHERS_READ)) {
      LOGGER.warn("Every user can read {}; set its mode to 0600", files.keyFile());
    }
    try {
      SslContextBuilder listener =
          SslContextBuilder.forServer(files.certificateFile().toFile(), files.keyFile().toFile())
              .trustManager(files.caFile().toFile())
              .protocols(PROTOCOL);
      publicContext = listener.clientAuth(ClientAuth.NONE).build();
      clientListenerContext = listener.clientAuth(ClientAuth.OPTIONAL).build();
      peerListenerContext = listener.clientAuth(ClientAuth.REQUIRE).build();
      SslContextBuilder dialer =
          SslContextBuilder.forClient()
              .keyManager(files.certificateFile().toFile(), files.keyFile().toFile())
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
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (GeneralSecurityException exception) {
      throw new IOException(file + " is not a PEM certificate", exception);
    }
  }

  @Override
  public void acceptPublicConnection(ChannelPipeline pipeline) {
    addHandler(pipeline, publicContext.newHandler(pipeline.channel().alloc()));
  }

  @Override
  public void acceptClientConnection(ChannelPipeline pipeline) {
    addHandler(pipeline, clientListenerContext.newHandler(pipeline.channel().alloc()));
  }

  @Override
  public void acceptPeerConnection(ChannelPipeline pipeline) {
    addHandler(pipeline, peerListenerContext.newHandler(pipeline.channel().alloc()));
  }

  @Override
  public void dialPeer(ChannelPipeline pipeline, InetSocketAddress address) {
    addHandler(
        pipeline,
        dialerContext.newHandler(
            pipeline.channel().alloc(), address.getHostString(), address.getPort()));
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
    return getPeerSubject(channel).matches("CN=node-\\d+,O=" + Pattern.quote(clusterId));
  }

  @Override
  public boolean mayActAsNode(Channel channel, int nodeId) {
    return getPeerSubject(channel).equals(createSubject(clusterId, nodeId).getName());
  }

  @Override
  public SslContext getClientContext() {
    return dialerContext;
  }

  /** Returns the subject of the verified certificate, or an empty string if there is none. */
  private static String getPeerSubject(Channel channel) {
    try {
      return channel
          .pipeline()
          .get(SslHandler.class)
          .engine()
          .getSession()
          .getPeerPrincipal()
          .getName();
    } catch (SSLPeerUnverifiedException exception) {
      return "";
    }
  }

  private static void addHandler(ChannelPipeline pipeline, SslHandler handler) {
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
    pipeline.addFirst(handler);
  }

  private static void checkCertificate(SecurityFiles files, X500Principal expectedSubject)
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
  }
}
