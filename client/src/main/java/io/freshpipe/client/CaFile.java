package io.freshpipe.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;

/**
 * A cluster's {@code ca.pem}: the certificates of its authorities, and outside their PEM blocks, a
 * line with the subject of each revoked node. Other programs skip those lines.
 */
public final class CaFile {
  /** Precedes a revoked subject, which has the format of RFC 2253. */
  public static final String REVOCATION_PREFIX = "# revoked: ";

  private CaFile() {}

  static TrustManagerFactory createTrustManagerFactory(Path file)
      throws IOException, GeneralSecurityException {
    byte[] contents = Files.readAllBytes(file);
    Set<TrustAnchor> authorities =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(contents))
            .stream()
            .map(certificate -> new TrustAnchor((X509Certificate) certificate, null))
            .collect(Collectors.toSet());
    PKIXBuilderParameters parameters = new PKIXBuilderParameters(authorities, null);
    // The JDK's own check would require a revocation list or an OCSP responder.
    parameters.setRevocationEnabled(false);
    parameters.addCertPathChecker(
        new RevocationChecker(
            new String(contents, StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.startsWith(REVOCATION_PREFIX))
                .map(line -> line.substring(REVOCATION_PREFIX.length()).strip())
                .collect(Collectors.toSet())));
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    return factory;
  }

  private static final class RevocationChecker extends PKIXCertPathChecker {
    private final Set<String> revokedSubjects;

    RevocationChecker(Set<String> revokedSubjects) {
      this.revokedSubjects = revokedSubjects;
    }

    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
      return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
      return Set.of();
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolvedExtensions)
        throws CertPathValidatorException {
      String subject = ((X509Certificate) certificate).getSubjectX500Principal().getName();
      if (revokedSubjects.contains(subject)) {
        throw new CertPathValidatorException("the CA file revokes " + subject);
      }
    }
  }
}
