package io.freshpipe.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;

/** Parses client addresses, and fetches them from a node's HTTP API. */
final class Addresses {
  /** A thread for each lookup in progress, so that a slow one delays no other. */
  static final Executor RESOLVER_EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("freshpipe-resolver", true));

  private static final long NEXT_URL_DELAY_MILLIS = 100;
  private static final int MAX_BOOTSTRAP_BYTES = 1 << 20;
  private static final int MAX_PORT = 65_535;

  /** A node's answer that a repeated request would get too. */
  private static final class RefusalException extends IOException {
    private static final long serialVersionUID = 1;

    RefusalException(String message) {
      super(message);
    }
  }

  private Addresses() {}

  /** Parses {@code host:port} without resolving it. An IPv6 host is in brackets. */
  static InetSocketAddress parseAddress(String address) {
    int separatorIndex = address.lastIndexOf(':');
    String port = address.substring(separatorIndex + 1);
    if (separatorIndex < 1
        || address.contains("/")
        || !port.matches("\\d{1,5}")
        || Integer.parseInt(port) > MAX_PORT) {
      throw new IllegalArgumentException(
          "expected an address of the form host:port, but got '" + address + "'");
    }
    return InetSocketAddress.createUnresolved(
        address.substring(0, separatorIndex), Integer.parseInt(port));
  }

  /**
   * Returns the client addresses among {@code entries}, and those from the first URL that answers.
   *
   * @param awaitsNodes whether to retry unavailable URLs for {@code timeout}, if there is no
   *     address
   */
  static List<String> resolveBootstrap(
      List<String> entries, Credentials credentials, Duration timeout, boolean awaitsNodes) {
    List<String> addresses = new ArrayList<>();
    List<String> urls = new ArrayList<>();
    entries.forEach(
        entry ->
            (entry.startsWith("http://") || entry.startsWith("https://") ? urls : addresses)
                .add(entry));
    addresses.forEach(Addresses::parseAddress);
    List<String> errors = new ArrayList<>();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    AtomicBoolean isWaiting = new AtomicBoolean(awaitsNodes && addresses.isEmpty());
    BooleanSupplier mayRetry = () -> isWaiting.get() && System.nanoTime() - deadlineNanos < 0;
    try {
      addresses.addAll(fetchFromAnyUrl(urls, credentials, timeout, mayRetry, errors));
    } finally {
      isWaiting.set(false);
    }
    if (addresses.isEmpty() && !errors.isEmpty()) {
      throw new FreshpipeException("cannot bootstrap from " + String.join("; ", errors));
    }
    return addresses;
  }

  /** Adds a URL after each failure or delay, so that a dead machine costs only that delay. */
  private static List<String> fetchFromAnyUrl(
      List<String> urls,
      Credentials credentials,
      Duration timeout,
      BooleanSupplier mayRetry,
      List<String> errors) {
    CompletionService<List<String>> fetches = new ExecutorCompletionService<>(RESOLVER_EXECUTOR);
    IdentityHashMap<Future<List<String>>, String> urlsByFetch = new IdentityHashMap<>();
    while (errors.size() < urls.size()) {
      if (urlsByFetch.size() < urls.size()) {
        String url = urls.get(urlsByFetch.size());
        urlsByFetch.put(
            fetches.submit(() -> fetchWithRetries(url, credentials, timeout, mayRetry)), url);
      }
      Future<List<String>> fetch = null;
      try {
        fetch = fetches.poll(NEXT_URL_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        if (fetch != null) {
          return fetch.get();
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof FreshpipeException invalidCredentials) {
          throw invalidCredentials;
        }
        errors.add(
            urlsByFetch.get(fetch) + ": " + Objects.requireNonNull(e.getCause()).getMessage());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new FreshpipeException("interrupted while fetching the bootstrap URLs");
      }
    }
    return List.of();
  }

  private static List<String> fetchWithRetries(
      String url, Credentials credentials, Duration timeout, BooleanSupplier mayRetry)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return fetchAddresses(url, credentials, timeout);
      } catch (RefusalException | SSLException e) {
        throw e;
      } catch (IOException e) {
        if (!mayRetry.getAsBoolean()) {
          throw e;
        }
        Thread.sleep(NEXT_URL_DELAY_MILLIS);
      }
    }
  }

  private static List<String> fetchAddresses(String url, Credentials credentials, Duration timeout)
      throws IOException {
    URI uri = URI.create(url.replaceFirst("/+$", "") + "/v1/bootstrap");
    String authorization = credentials.createAuthorization(uri);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
    try {
      connection.setConnectTimeout((int) timeout.toMillis());
      connection.setReadTimeout((int) timeout.toMillis());
      connection.setInstanceFollowRedirects(false);
      if (connection instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(credentials.createHttpsContext().getSocketFactory());
      }
      if (authorization != null) {
        connection.setRequestProperty("Authorization", authorization);
      }
      if (connection.getResponseCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
        throw new RefusalException("the token is missing or not valid for this cluster (HTTP 401)");
      }
      if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
        String message = "GET /v1/bootstrap returned HTTP " + connection.getResponseCode();
        throw connection.getResponseCode() >= HttpURLConnection.HTTP_INTERNAL_ERROR
            ? new IOException(message)
            : new RefusalException(message);
      }
      try (InputStream body = connection.getInputStream()) {
        List<String> addresses =
            new String(body.readNBytes(MAX_BOOTSTRAP_BYTES), StandardCharsets.UTF_8)
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList();
        if (addresses.isEmpty()) {
          throw new IOException("GET /v1/bootstrap returned no address");
        }
        addresses.forEach(Addresses::parseAddress);
        return addresses;
      }
    } finally {
      connection.disconnect();
    }
  }
}
