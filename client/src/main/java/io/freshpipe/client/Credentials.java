package io.freshpipe.client;

import io.freshpipe.protocol.message.Handshake;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A client's token, and the certificate authority by which it verifies nodes. Immutable. */
public final class Credentials {
  public static final Credentials NONE = new Credentials(null, null);

  private final @Nullable String token;
  private final @Nullable Path caFile;

  private Credentials(@Nullable String token, @Nullable Path caFile) {
    this.token = token;
    this.caFile = caFile;
  }

  /** Reads {@code FRESHPIPE_TOKEN} and {@code FRESHPIPE_CA_FILE}. Either may be unset or empty. */
  public static Credentials readEnvironment() {
    String token = System.getenv().getOrDefault("FRESHPIPE_TOKEN", "").strip();
    String caFile = System.getenv().getOrDefault("FRESHPIPE_CA_FILE", "");
    return NONE.withToken(token.isEmpty() ? null : token)
        .withCaFile(caFile.isEmpty() ? null : Path.of(caFile));
  }

  public Credentials withToken(@Nullable String newToken) {
    // An HTTP library would quote an invalid header value in its error message.
    if (newToken != null
        && (newToken.length() > Handshake.MAX_TOKEN_LENGTH || !newToken.matches("[!-~]+"))) {
      throw new IllegalArgumentException(
          "a token must be 1 to "
              + Handshake.MAX_TOKEN_LENGTH
              + " printable ASCII characters, without spaces");
    }
    return new Credentials(newToken, caFile);
  }

  /** Trusts only the PEM certificates in {@code file}. With null, it uses the JVM's trust store. */
  public Credentials withCaFile(@Nullable Path file) {
    return new Credentials(token, file);
  }

  /** Returns the context for HTTPS requests to a node. */
  public SSLContext createHttpsContext() {
    return ((JdkSslContext) createSslContext(SslProvider.JDK)).context();
  }

  /**
   * Returns the {@code Authorization} header of a request to {@code uri}, or null without a token.
   *
   * @throws FreshpipeException if the token would leave this machine unencrypted
   */
  public @Nullable String createAuthorization(URI uri) {
    if (token == null) {
      return null;
    }
    if (!"https".equalsIgnoreCase(uri.getScheme()) && !isLoopbackHost(uri.getHost())) {
      throw new FreshpipeException(
          "refusing to send the token to " + uri.getHost() + " without TLS; use an https:// URL");
    }
    return "Bearer " + token;
  }

  @Nullable String getToken() {
    return token;
  }

  boolean hasCaFile() {
    return caFile != null;
  }

  /**
   * Creates a context that verifies host names. A null provider selects the fastest one present.
   */
  public SslContext createSslContext(@Nullable SslProvider provider) {
    try {
      // Before 0.3.0, a revocation left the authority in place and added such a line.
      if (caFile != null
          && Files.readString(caFile, StandardCharsets.ISO_8859_1).contains("# revoked: ")) {
        throw new FreshpipeException(
            "the authority in "
                + caFile
                + " has revoked nodes; run 'freshpipe init revoke-node' again, and use the new ca.pem");
      }
      SslContextBuilder builder =
          SslContextBuilder.forClient()
              .sslProvider(provider)
              .endpointIdentificationAlgorithm("HTTPS");
      return (caFile == null ? builder : builder.trustManager(caFile.toFile())).build();
    } catch (IOException | IllegalArgumentException e) {
      throw new FreshpipeException(
          "the CA file "
              + caFile
              + " is not a readable file of PEM certificates: "
              + e.getMessage());
    }
  }

  private static boolean isLoopbackHost(@Nullable String host) {
    InetAddress literal = host == null ? null : NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? "localhost".equalsIgnoreCase(host) : literal.isLoopbackAddress();
  }
}
