package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.base.freshness.SourceWatermarks;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.server.gateway.GatewayClients;
import io.freshpipe.server.gateway.NodeGateway;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JsonGenerator;

/**
 * The cluster's context ages in the last hour. A status costs the metadata leader time for each
 * partition, so only a few nodes sample it, at an interval that grows with the partition count.
 */
final class AgeHistory implements AutoCloseable {
  private static final int SAMPLING_NODE_COUNT = 3;
  private static final long MIN_INTERVAL_MILLIS = 2000;
  private static final long INTERVAL_PER_PARTITION_MILLIS = 5;
  private static final long RETENTION_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final long UNKNOWN_AGE = Long.MAX_VALUE;

  private record Sample(
      long nanos,
      long oldestMillis,
      long medianMillis,
      OptionalLong sourceMillis,
      boolean isReplaying) {}

  private final NodeGateway node;
  private final FreshpipeClient client;
  private final Deque<Sample> samples = new ConcurrentLinkedDeque<>();
  private final Thread sampler =
      Thread.ofVirtual().name("age-history").unstarted(this::takeSamples);

  AgeHistory(NodeGateway node, FreshpipeClient client) {
    this.node = node;
    this.client = client;
  }

  void addRoutes(Router router, Executor workers) {
    router.addRoute(
        HttpMethod.GET,
        "/v1/ages",
        _ ->
            CompletableFuture.supplyAsync(
                () -> ApiResponse.createJson(this::writeSamples), workers));
  }

  void startSampling() {
    sampler.start();
  }

  @Override
  public void close() {
    sampler.interrupt();
  }

  private List<NodeAddress> listSamplingNodes() {
    RoutingTable table = GatewayClients.findCachedTable(client);
    return table == null
        ? List.of()
        : table.nodes().stream()
            .sorted(Comparator.comparingInt(NodeAddress::id))
            .limit(SAMPLING_NODE_COUNT)
            .toList();
  }

  private long computeIntervalMillis() {
    RoutingTable table = GatewayClients.findCachedTable(client);
    return Math.max(
        MIN_INTERVAL_MILLIS,
        table == null ? 0 : INTERVAL_PER_PARTITION_MILLIS * table.replicas().size());
  }

  private void takeSamples() {
    try {
      while (true) {
        Thread.sleep(computeIntervalMillis());
        samples.removeIf(sample -> System.nanoTime() - sample.nanos() > RETENTION_NANOS);
        if (listSamplingNodes().stream().anyMatch(address -> address.id() == node.getNodeId())) {
          var _ =
              node.getClusterStatus(ClusterStatus.Detail.FULL)
                  .thenAcceptBothAsync(node.listSources(), this::addSample);
        }
      }
    } catch (InterruptedException _) {
      // The server is closed.
    }
  }

  private void addSample(ClusterStatus status, List<SourceWatermarks.Status> sources) {
    long[] ages =
        status.partitions().stream()
            .mapToLong(ClusterStatus.Partition::watermarkAgeMillis)
            .map(age -> age == ClusterStatus.UNKNOWN ? UNKNOWN_AGE : age)
            .sorted()
            .toArray();
    OptionalLong sourceMillis =
        sources.stream()
            .filter(source -> SourceRoutes.hasView(node.getCatalog(), source))
            .mapToLong(source -> Objects.requireNonNullElse(source.ageMillis(), UNKNOWN_AGE))
            .max();
    boolean isReplaying =
        status.views().stream().anyMatch(view -> view.state() == ViewState.REPLAYING);
    if (ages.length > 0) {
      samples.add(
          new Sample(
              System.nanoTime(),
              ages[ages.length - 1],
              ages[ages.length / 2],
              sourceMillis,
              isReplaying));
    }
  }

  private void writeSamples(JsonGenerator json) {
    json.writePOJOProperty(
        "sampling_nodes", listSamplingNodes().stream().map(NodeAddress::id).toList());
    json.writeNumberProperty("interval_ms", computeIntervalMillis());
    json.writeArrayPropertyStart("samples");
    for (Sample sample : samples) {
      json.writeStartObject();
      json.writeNumberProperty(
          "elapsed_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sample.nanos()));
      writeAge(json, "oldest_ms", sample.oldestMillis());
      writeAge(json, "median_ms", sample.medianMillis());
      sample.sourceMillis().ifPresent(age -> writeAge(json, "source_ms", age));
      json.writeBooleanProperty("replaying", sample.isReplaying());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeAge(JsonGenerator json, String name, long ageMillis) {
    StatusEncoder.writeQuantity(
        json, name, ageMillis == UNKNOWN_AGE ? ClusterStatus.UNKNOWN : ageMillis);
  }
}
