package io.freshpipe.server.format;

import java.net.Socket;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/** Applies Kafka's {@code ssl.} settings to the HTTP client of a schema registry. */
final class RegistryTls {
  private RegistryTls() {}

  static void configureClient(HttpClient.Builder client, Map<String, String> properties)
      throws GeneralSecurityException {
    try (DefaultSslEngineFactory tls = new DefaultSslEngineFactory()) {
      tls.configure(new ConfigDef().withClientSslSupport().parse(properties));
      boolean verifiesHost =
          !properties
              .getOrDefault(SslConfigs.SSL_ENDPOINT_IDENTIFICATION_ALGORITHM_CONFIG, "https")
              .isBlank();
      client.sslContext(verifiesHost ? tls.sslContext() : createAnyHostContext(tls, properties));
      // The engine has the enabled protocols and cipher suites.
      client.sslParameters(tls.createClientSslEngine(null, -1, "").getSSLParameters());
    }
  }

  /** The HTTP client always asks for a check of the host name, which the trust manager makes. */
  private static SSLContext createAnyHostContext(
      DefaultSslEngineFactory tls, Map<String, String> properties) throws GeneralSecurityException {
    String keyPassword =
        properties.getOrDefault(
            SslConfigs.SSL_KEY_PASSWORD_CONFIG,
            properties.get(SslConfigs.SSL_KEYSTORE_PASSWORD_CONFIG));
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(tls.keystore(), keyPassword == null ? null : keyPassword.strip().toCharArray());
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(tls.truststore());
    SSLContext context =
        SSLContext.getInstance(tls.sslContext().getProtocol(), tls.sslContext().getProvider());
    context.init(
        keys.getKeyManagers(),
        new TrustManager[] {new ChainVerifier((X509TrustManager) trust.getTrustManagers()[0])},
        null);
    return context;
  }

  /** Verifies a certificate chain, and no host name. */
  private static final class ChainVerifier extends X509ExtendedTrustManager {
    private final X509TrustManager delegate;

    ChainVerifier(X509TrustManager delegate) {
      this.delegate = delegate;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      delegate.checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
        throws CertificateException {
      checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      delegate.checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
        throws CertificateException {
      checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
        throws CertificateException {
      checkClientTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return delegate.getAcceptedIssuers();
    }
  }
}
