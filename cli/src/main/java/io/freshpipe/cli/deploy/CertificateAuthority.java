package io.freshpipe.cli.deploy;

import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.security.NodeTls;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority. It issues node certificates only, with ECDSA P-256 keys. */
final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  // Apple's platforms refuse a server certificate that is valid for more than 825 days.
  private static final Duration NODE_VALIDITY = Duration.ofDays(820);
  private static final Duration CLOCK_ERROR_ALLOWANCE = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;

  private final X509Certificate certificate;
  private final PrivateKey key;

  /** A certificate and its PKCS #8 private key, both in PEM. */
  record PemPair(String certificate, String key) {}

  /** A new authority, and the certificate by which the previous one vouches for its key. */
  record Successor(PemPair authority, String linkCertificate) {}

  /** Loads the first authority of {@code certificateFile}, which is the one that issues. */
  CertificateAuthority(Path certificateFile, Path keyFile) throws IOException {
    certificate = NodeTls.readCertificate(certificateFile);
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(keyFile))) {
      if (!(parser.readObject() instanceof PrivateKeyInfo keyInfo)) {
        throw new IOException(keyFile + " is not an unencrypted PKCS #8 key");
      }
      key = new JcaPEMKeyConverter().getPrivateKey(keyInfo);
    }
  }

  /** Returns the cluster id in the subject of the first authority of {@code certificateFile}. */
  static String readClusterId(Path certificateFile) throws IOException {
    String subject = NodeTls.readCertificate(certificateFile).getSubjectX500Principal().getName();
    return subject.replaceFirst(".*,O=", "");
  }

  static PemPair generateAuthority(String clusterId) throws IOException {
    // Two authorities are trusted during a rotation, and verifiers look an issuer up by its name.
    X500Principal subject =
        new X500Principal(
            "CN=freshpipe CA %08x,O=%s".formatted(new SecureRandom().nextInt(), clusterId));
    KeyPair keys = generateKeys();
    return certifyAuthority(subject, keys, keys);
  }

  /**
   * Generates an authority with this one's name and a new key. With equal names, the link is
   * self-issued, so it does not count against a path length constraint (RFC 5280, 4.2.1.9).
   */
  Successor generateSuccessor() throws IOException {
    X500Principal subject = certificate.getSubjectX500Principal();
    KeyPair keys = generateKeys();
    PemPair link = certifyAuthority(subject, keys, new KeyPair(certificate.getPublicKey(), key));
    return new Successor(certifyAuthority(subject, keys, keys), link.certificate());
  }

  private static PemPair certifyAuthority(X500Principal subject, KeyPair keys, KeyPair issuerKeys)
      throws IOException {
    try {
      X509v3CertificateBuilder builder =
          startCertificate(subject, subject, keys.getPublic(), AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
              .addExtension(
                  Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuerKeys.getPublic()));
      return signCertificate(builder, issuerKeys.getPrivate(), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IOException("cannot generate the certificate authority: " + exception, exception);
    }
  }

  /**
   * Issues a certificate for {@code hosts}, and for loopback, so that a check on the node's machine
   * can verify it.
   */
  PemPair issueCertificate(String clusterId, int nodeId, String... hosts) throws IOException {
    GeneralName[] names =
        Stream.concat(Stream.of(hosts), Stream.of("localhost", NodeConfigFile.LOOPBACK_HOST))
            .distinct()
            .map(
                name ->
                    new GeneralName(
                        NetUtil.isValidIpV4Address(name) || NetUtil.isValidIpV6Address(name)
                            ? GeneralName.iPAddress
                            : GeneralName.dNSName,
                        name))
            .toArray(GeneralName[]::new);
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder builder =
          startCertificate(
                  certificate.getSubjectX500Principal(),
                  NodeTls.createSubject(clusterId, nodeId),
                  keys.getPublic(),
                  NODE_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(
                      new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                      }))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      return signCertificate(builder, key, keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IOException(
          "cannot issue the certificate of node " + nodeId + ": " + exception, exception);
    }
  }

  boolean isIssuerOf(X509Certificate nodeCertificate) {
    try {
      nodeCertificate.verify(certificate.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  String encodeCertificate() throws IOException {
    return encodePem(certificate);
  }

  private static KeyPair generateKeys() throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException exception) {
      throw new IOException("cannot generate a P-256 key: " + exception, exception);
    }
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()).add(BigInteger.ONE),
            Date.from(now.minus(CLOCK_ERROR_ALLOWANCE)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static PemPair signCertificate(
      X509v3CertificateBuilder builder, PrivateKey issuerKey, PrivateKey subjectKey)
      throws IOException, OperatorCreationException {
    return new PemPair(
        encodePem(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))),
        encodePem(new JcaPKCS8Generator(subjectKey, null)));
  }

  private static String encodePem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }
}
