package io.freshpipe.cli.admin;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.Credentials;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.SSLException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls one node's HTTP API. A failure is a {@link CommandException} with the node's message. */
public final class ApiClient implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final int HTTP_OK = 200;

  private final String baseUrl;
  private final Credentials credentials;
  private final HttpClient http;

  public ApiClient(String url, Credentials credentials) {
    this.baseUrl = normalizeUrl(url);
    this.credentials = isTls() ? credentials : credentials.withCaFile(null);
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    this.http = (isTls() ? builder.sslContext(credentials.createHttpsContext()) : builder).build();
  }

  static String getVersionPath(String view, int version) {
    return "/v1/views/" + encodePathSegment(view) + "/versions/" + version;
  }

  public static String encodePathSegment(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** Returns the credentials with which the Java client can use {@link #getClientAddresses}. */
  public Credentials getCredentials() {
    return credentials;
  }

  /** Returns the addresses at which the Java client can reach the cluster. */
  public List<String> getClientAddresses() {
    return getText("/v1/bootstrap").lines().toList();
  }

  String getText(String path) {
    HttpResponse<String> response = sendRequest("GET", path, new byte[0]);
    if (response.statusCode() != HTTP_OK) {
      throw describeFailure(response);
    }
    return response.body();
  }

  /** Returns the nodes that are {@code DRAINING} or {@code REMOVED}. They never become ready. */
  public List<Integer> findLeavingNodeIds() {
    return getJson("/v1/status")
        .path("nodes")
        .valueStream()
        .filter(node -> List.of("DRAINING", "REMOVED").contains(node.path("state").asString()))
        .map(node -> node.path("id").asInt())
        .toList();
  }

  /** Returns the metrics' lines that change while the node copies history or builds views. */
  public List<String> readRecoveryProgress() {
    return getText("/metrics")
        .lines()
        .filter(
            line ->
                line.startsWith("freshpipe_replay_done_records")
                    || line.startsWith("freshpipe_history_missing_offsets"))
        .sorted()
        .toList();
  }

  JsonNode getJson(String path) {
    return callRoute("GET", path, new byte[0]);
  }

  public JsonNode callRoute(String method, String path) {
    return callRoute(method, path, new byte[0]);
  }

  /** Returns the JSON answer. A refused read has {@code results}, so it counts as an answer. */
  JsonNode callRoute(String method, String path, byte[] body) {
    HttpResponse<String> response = sendRequest(method, path, body);
    JsonNode json = parseBody(response);
    if (response.statusCode() != HTTP_OK && !json.has("results")) {
      throw describeFailure(response);
    }
    return json;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private HttpResponse<String> sendRequest(String method, String path, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path))
            .timeout(REQUEST_TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    String authorization = credentials.createAuthorization(URI.create(baseUrl));
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    try {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString(StandardCharsets.UTF_8));
    } catch (ConnectException e) {
      throw new CommandException(
          "cannot connect to "
              + baseUrl
              + "; start a cluster, or set --url or FRESHPIPE_URL to a running node",
          e);
    } catch (HttpTimeoutException e) {
      throw new CommandException(
          baseUrl + " did not answer in time; try another node with --url", e);
    } catch (SSLException e) {
      throw new CommandException(
          "TLS with "
              + baseUrl
              + " failed; check that --ca-file or FRESHPIPE_CA_FILE is the cluster's ca.pem, and that the node has TLS and this host name: "
              + e.getMessage(),
          e);
    } catch (IOException e) {
      throw new CommandException(
          "the request to "
              + baseUrl
              + " failed: "
              + e.getMessage()
              + (isTls() ? "" : "; a node with TLS needs an https:// URL"),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted while waiting for " + baseUrl, e);
    }
  }

  private boolean isTls() {
    return baseUrl.toLowerCase(Locale.ROOT).startsWith("https:");
  }

  private CommandException describeFailure(HttpResponse<String> response) {
    return new CommandException(
        parseBody(response)
            .path("error")
            .asString(baseUrl + " answered with HTTP status " + response.statusCode()));
  }

  private JsonNode parseBody(HttpResponse<String> response) {
    try {
      return JsonMapper.shared().readTree(response.body());
    } catch (JacksonException e) {
      throw new CommandException(
          baseUrl
              + " is not a freshpipe node: it answered with HTTP status "
              + response.statusCode()
              + " and no JSON",
          e);
    }
  }

  private static String normalizeUrl(String url) {
    String normalized = (url.contains("://") ? url : "http://" + url).replaceAll("/+$", "");
    String message = "--url '" + url + "' is not an HTTP URL such as http://127.0.0.1:7001";
    try {
      if (new URI(normalized).getHost() == null || !normalized.matches("(?i)https?://[^?#]*")) {
        throw new CommandException(message);
      }
    } catch (URISyntaxException e) {
      throw new CommandException(message, e);
    }
    return normalized;
  }
}
