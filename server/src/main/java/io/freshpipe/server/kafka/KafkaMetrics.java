package io.freshpipe.server.kafka;

import io.freshpipe.client.EncodedEvent;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * The Kafka listener's metrics. Label values are names from the catalog or the protocol, never a
 * producer's text.
 */
public final class KafkaMetrics {
  private final Counter requests;
  private final Counter records;
  private final Counter failedBatches;
  private final Counter unknownFields;

  public KafkaMetrics(PrometheusRegistry registry) {
    requests = registerCounter(registry, "requests", "Kafka requests by API.", "api");
    records =
        registerCounter(
            registry,
            "records",
            "Records of acknowledged Kafka batches: APPLIED, REJECTED (stored with the reason) or TOMBSTONE.",
            "stream",
            "status");
    failedBatches =
        registerCounter(
            registry,
            "failed_batches",
            "Kafka batches that were not acknowledged, by error code.",
            "error");
    unknownFields =
        registerCounter(
            registry,
            "unknown_fields",
            "Ignored properties of Kafka records that are not fields of the stream.",
            "stream");
    // An alert on an increase misses a series whose first sample is above 0.
    failedBatches.initLabelValues(Errors.INVALID_RECORD.name());
    failedBatches.initLabelValues(Errors.RECORD_LIST_TOO_LARGE.name());
    failedBatches.initLabelValues(Errors.CORRUPT_MESSAGE.name());
  }

  void countRequest(ApiKeys api) {
    requests.labelValues(api.name).inc();
  }

  public void countUnknownFields(String stream, int count) {
    unknownFields.labelValues(stream).inc(count);
  }

  void countBatch(ProduceBatch batch) {
    if (batch.hasFailed()) {
      failedBatches.labelValues(batch.getError().name()).inc();
      return;
    }
    String stream = batch.getSchema().name();
    records.labelValues(stream, "APPLIED").inc(batch.getEvents().size());
    records.labelValues(stream, "REJECTED").inc(batch.getInvalidRecords().size());
    records.labelValues(stream, "TOMBSTONE").inc(batch.getTombstoneCount());
    unknownFields
        .labelValues(stream)
        .inc(batch.getEvents().stream().mapToLong(EncodedEvent::getUnknownFieldCount).sum());
  }

  private static Counter registerCounter(
      PrometheusRegistry registry, String name, String help, String... labelNames) {
    return Counter.builder()
        .name("freshpipe_kafka_" + name)
        .help(help)
        .labelNames(labelNames)
        .withoutExemplars()
        .register(registry);
  }
}
