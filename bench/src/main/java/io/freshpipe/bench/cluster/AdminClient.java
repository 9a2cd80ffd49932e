package io.freshpipe.bench.cluster;

import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.client.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the HTTP admin routes, and moves to another node when one fails. Thread-safe. */
public final class AdminClient implements AutoCloseable {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** A promotion or a drop is deferred until a restarted or starved node has the version. */
  private static final Duration DEFERRAL_TIMEOUT = Duration.ofMinutes(15);

  private final Credentials credentials;
  private final Duration retryTimeout;
  private final HttpClient http;
  private final AtomicInteger urlIndex = new AtomicInteger();
  private final List<String> urls = new ArrayList<>();
  private final List<Integer> indexNodeIds;
  private final int nodeCount;
  private final int partitionCount;

  /** A request that the cluster refused, and that a retry would not change. */
  private static final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedException(String message) {
      super(message);
    }
  }

  /** A command that the cluster accepts later. */
  private static final class DeferredException extends IOException {
    private static final long serialVersionUID = 1;

    DeferredException(String message) {
      super(message);
    }
  }

  /** Reads the cluster's size and its other nodes from the node at {@code url}. */
  public AdminClient(String url, Credentials credentials) throws IOException, InterruptedException {
    this(url, credentials, RETRY_TIMEOUT);
  }

  AdminClient(String url, Credentials credentials, Duration retryTimeout)
      throws IOException, InterruptedException {
    this.credentials = credentials;
    this.retryTimeout = retryTimeout;
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(credentials.createHttpsContext())
            .build();
    urls.add(url.replaceFirst("/+$", ""));
    // This fails while a restored copy's status has the original's URLs.
    fetchText("GET", urls.getFirst() + "/v1/bootstrap", "");
    JsonNode status = sendOnce("GET", urls.getFirst() + "/v1/status", "");
    // A node whose other addresses a copy has erased belongs to the original.
    status
        .path("nodes")
        .valueStream()
        .filter(node -> !node.path("kafka_address").asString().isEmpty())
        .forEach(node -> urls.add(node.path("http_url").asString()));
    indexNodeIds =
        status
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("role").asString().equals("index"))
            .map(node -> node.path("id").asInt())
            .toList();
    nodeCount = status.path("nodes").size() - indexNodeIds.size();
    partitionCount = status.path("partitions").size();
  }

  public List<String> getNodeUrls() {
    return List.copyOf(urls.subList(1, urls.size()));
  }

  public List<Integer> getIndexNodeIds() {
    return indexNodeIds;
  }

  /** Returns the number of nodes that hold replicas, by which the load scales. */
  public int getNodeCount() {
    return nodeCount;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  public List<ViewStatus> fetchViews() throws IOException, InterruptedException {
    JsonNode reply = send("GET", "/v1/views", "");
    if (reply.hasNonNull("warning")) {
      // The node cannot reach the control plane, so its answers may be outdated.
      urlIndex.incrementAndGet();
    }
    return reply
        .path("views")
        .valueStream()
        .map(
            view ->
                new ViewStatus(
                    view.path("name").asString(),
                    view.path("version").asInt(),
                    view.path("active").asBoolean(),
                    view.path("state").asString(),
                    view.path("replayed_event_count").asLong(),
                    view.path("total_event_count").asLong(0),
                    view.path("error").asString("")))
        .toList();
  }

  /**
   * Returns the node that leads the most partitions, and of several, the one with the highest id.
   */
  public int findBusiestLeader() throws IOException, InterruptedException {
    return send("GET", "/v1/status", "")
        .path("nodes")
        .valueStream()
        .max(
            Comparator.<JsonNode>comparingInt(node -> node.path("leader_count").asInt())
                .thenComparingInt(node -> node.path("id").asInt()))
        .orElseThrow()
        .path("id")
        .asInt();
  }

  /** Applies a pipeline. {@code maxRate} caps its replays, or is 0. */
  public void applyPipeline(WorkloadFile.Pipeline pipeline, long maxRate)
      throws IOException, InterruptedException {
    applyYaml(pipeline.toYaml(), maxRate);
  }

  public void applyYaml(String yaml, long maxRate) throws IOException, InterruptedException {
    send("POST", "/v1/pipeline?rebuild=true" + (maxRate > 0 ? "&max_rate=" + maxRate : ""), yaml);
  }

  public void promoteVersion(String view, int version) throws IOException, InterruptedException {
    send("POST", "/v1/views/" + view + "/versions/" + version + "/promote", "");
  }

  public void resumeReplay(String view, int version) throws IOException, InterruptedException {
    send("POST", "/v1/views/" + view + "/versions/" + version + "/resume", "");
  }

  public void dropVersion(String view, int version) throws IOException, InterruptedException {
    try {
      send("DELETE", "/v1/views/" + view + "/versions/" + version, "");
    } catch (RefusedException e) {
      // An earlier attempt may have succeeded without a reply.
      if (fetchViews().stream().anyMatch(v -> v.name().equals(view) && v.version() == version)) {
        throw e;
      }
    }
  }

  public void injectFault(String nodeUrl, Map<String, Object> fault)
      throws IOException, InterruptedException {
    sendOnce("POST", nodeUrl + "/v1/faults", JsonMapper.shared().writeValueAsString(fault));
  }

  private JsonNode send(String method, String path, String body)
      throws IOException, InterruptedException {
    long retryDeadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    long deferralDeadlineNanos = System.nanoTime() + DEFERRAL_TIMEOUT.toNanos();
    while (true) {
      int index = urlIndex.get();
      try {
        return sendOnce(method, urls.get(Math.floorMod(index, urls.size())) + path, body);
      } catch (IOException e) {
        if (e instanceof DeferredException && System.nanoTime() < deferralDeadlineNanos) {
          retryDeadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        } else if (e instanceof RefusedException || System.nanoTime() > retryDeadlineNanos) {
          throw e;
        }
        urlIndex.compareAndSet(index, index + 1);
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private JsonNode sendOnce(String method, String url, String body)
      throws IOException, InterruptedException {
    return JsonMapper.shared().readTree(fetchText(method, url, body));
  }

  private String fetchText(String method, String url, String body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(method.equals("GET") ? QUERY_TIMEOUT : COMMAND_TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    String authorization = credentials.createAuthorization(URI.create(url));
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    HttpResponse<String> response;
    try {
      response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new IOException(method + " " + url + " failed: " + e, e);
    }
    if (response.statusCode() != 200) {
      String message =
          method
              + " "
              + url
              + " returned "
              + response.statusCode()
              + ": "
              + response.body().strip();
      if (message.contains("try again later")) {
        throw new DeferredException(message);
      }
      throw response.statusCode() >= 500 ? new IOException(message) : new RefusedException(message);
    }
    return response.body();
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
