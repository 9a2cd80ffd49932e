package io.freshpipe.cli.cluster;

import io.freshpipe.server.config.NodeEndpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Observes local nodes from outside: their ports, health endpoints and logs. */
final class NodeProbes {
  private static final int REQUEST_TIMEOUT_MILLIS = 2000;
  private static final int MAX_BODY_BYTES = 1000;
  private static final int LOG_TAIL_BYTES = 3000;

  private NodeProbes() {}

  /** Returns the first of a node's ports that cannot be bound. */
  static Optional<Integer> findUnavailablePort(NodeEndpoint endpoint) {
    for (int port = endpoint.basePort();
        port < endpoint.basePort() + NodeEndpoint.PORT_COUNT;
        port++) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(endpoint.host(), port));
      } catch (IOException exception) {
        return Optional.of(port);
      }
    }
    return Optional.empty();
  }

  /** Sends a GET request, and returns why it failed, or nothing for status 200. */
  static Optional<String> findHttpFailure(String url, @Nullable SSLContext tlsContext) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
      if (tlsContext != null && connection instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(tlsContext.getSocketFactory());
      }
      connection.setConnectTimeout(REQUEST_TIMEOUT_MILLIS);
      connection.setReadTimeout(REQUEST_TIMEOUT_MILLIS);
      int status = connection.getResponseCode();
      try (InputStream body =
          status == HttpURLConnection.HTTP_OK
              ? connection.getInputStream()
              : connection.getErrorStream()) {
        String text =
            body == null ? "" : new String(body.readNBytes(MAX_BODY_BYTES), StandardCharsets.UTF_8);
        return status == HttpURLConnection.HTTP_OK
            ? Optional.empty()
            : Optional.of("status " + status + " " + text.strip());
      }
    } catch (IOException exception) {
      return Optional.of(exception.toString());
    }
  }

  static String readLogTail(Path logFile) throws IOException {
    try (InputStream stream = Files.newInputStream(logFile)) {
      stream.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
      return new String(stream.readAllBytes(), StandardCharsets.UTF_8).strip();
    }
  }
}
