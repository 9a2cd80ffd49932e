package io.freshpipe.server.security;

import io.freshpipe.server.config.ConfigException;
import io.freshpipe.server.config.SecurityFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.security.auth.x500.X500Principal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS contexts of one version of a node's certificate, key and trusted authorities. */
record TlsContexts(
    Instant certificateExpiry,
    SslContext publicContext,
    SslContext clientListenerContext,
    SslContext peerListenerContext,
    SslContext dialerContext,
    SSLContext socketContext) {
  static final String PROTOCOL = "TLSv1.3";
  static final String HOST_NAME_VERIFICATION = "HTTPS";

  private static final Logger LOGGER = LoggerFactory.getLogger(TlsContexts.class);
  private static final Duration EXPIRY_WARNING_TIME = Duration.ofDays(30);
  private static final Pattern PRIVATE_KEY_PATTERN =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  static TlsContexts loadContexts(SecurityFiles files, X500Principal subject) throws IOException {
    Instant expiry = checkCertificate(files, subject);
    X509Certificate[] chain = readCertificates(files.certificateFile());
    PrivateKey key = readPrivateKey(files.keyFile(), chain[0].getPublicKey().getAlgorithm());
    checkKeyPair(files, key, chain[0]);
    try {
      SslContextBuilder listener =
          SslContextBuilder.forServer(key, chain)
              .trustManager(files.caFile().toFile())
              .protocols(PROTOCOL);
      SslContext publicContext = listener.clientAuth(ClientAuth.NONE).build();
      SslContext clientListenerContext = listener.clientAuth(ClientAuth.OPTIONAL).build();
      SslContext peerListenerContext = listener.clientAuth(ClientAuth.REQUIRE).build();
      SslContextBuilder dialer =
          SslContextBuilder.forClient()
              .keyManager(key, chain)
              .trustManager(files.caFile().toFile())
              .protocols(PROTOCOL)
              .endpointIdentificationAlgorithm(HOST_NAME_VERIFICATION);
      SslContext dialerContext = dialer.build();
      SSLContext socketContext =
          ((JdkSslContext) dialer.sslProvider(SslProvider.JDK).build()).context();
      return new TlsContexts(
          expiry,
          publicContext,
          clientListenerContext,
          peerListenerContext,
          dialerContext,
          socketContext);
    } catch (IllegalArgumentException exception) {
      throw new IOException("security: " + exception.getMessage(), exception);
    }
  }

  /** The two files are copied one after the other, so a reload can see one new and one old. */
  private static void checkKeyPair(SecurityFiles files, PrivateKey key, X509Certificate certificate)
      throws IOException {
    try {
      Signature signature =
          Signature.getInstance(
              switch (key.getAlgorithm()) {
                case "EC" -> "SHA256withECDSA";
                case "RSA" -> "SHA256withRSA";
                default -> key.getAlgorithm();
              });
      signature.initSign(key);
      byte[] signatureBytes = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signatureBytes)) {
        throw new GeneralSecurityException("the key's signature does not verify");
      }
    } catch (GeneralSecurityException exception) {
      throw new IOException(
          files.keyFile() + " is not the key of " + files.certificateFile(), exception);
    }
  }

  /** Returns at least one certificate. */
  static X509Certificate[] readCertificates(Path file) throws IOException {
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
    X509Certificate certificate = readCertificates(files.certificateFile())[0];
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
