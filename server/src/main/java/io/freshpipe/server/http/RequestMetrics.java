package io.freshpipe.server.http;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.Objects;

/**
 * The metrics of the HTTP listener. Label values are route templates, statuses and stream names,
 * never a caller's text.
 */
public final class RequestMetrics {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MILLIS_PER_SECOND = 1e3;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Counter requests =
      Counter.builder()
          .name("freshpipe_http_requests")
          .help("HTTP requests by route and status code.")
          .labelNames("route", "code")
          .withoutExemplars()
          .register(registry);
  private final Histogram durations =
      Histogram.builder()
          .name("freshpipe_http_request_duration_seconds")
          .help("Time from a request's headers to its response.")
          .labelNames("route")
          .classicOnly()
          .classicUpperBounds(0.001, 0.005, 0.02, 0.05, 0.1, 0.25, 1, 5)
          .withoutExemplars()
          .register(registry);
  private final Counter events =
      Counter.builder()
          .name("freshpipe_http_events")
          .help("Events written over HTTP, by result status.")
          .labelNames("stream", "status")
          .withoutExemplars()
          .register(registry);
  private final Counter unknownFields =
      Counter.builder()
          .name("freshpipe_http_unknown_fields")
          .help("Ignored event properties that are not fields of the stream.")
          .labelNames("stream")
          .withoutExemplars()
          .register(registry);
  private final Counter lateEvents =
      Counter.builder()
          .name("freshpipe_http_late_events")
          .help("Events accepted at or below their own declared source's watermark.")
          .labelNames("stream", "source")
          .withoutExemplars()
          .register(registry);
  private final Counter reads =
      Counter.builder()
          .name("freshpipe_http_reads")
          .help("Keys read over HTTP, by result status.")
          .labelNames("status")
          .withoutExemplars()
          .register(registry);
  private final Counter decisionReads =
      Counter.builder()
          .name("freshpipe_http_decision_reads")
          .help("Keys answered in HTTP decisions with a write, by the result's before_write.")
          .labelNames("before_write")
          .withoutExemplars()
          .register(registry);
  private final Histogram bounds =
      Histogram.builder()
          .name("freshpipe_http_staleness_bound_seconds")
          .help("Staleness bounds of the keys read over HTTP.")
          .classicOnly()
          .classicUpperBounds(0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 10)
          .withoutExemplars()
          .register(registry);

  RequestMetrics() {
    // Prometheus computes no rate from the first sample of a series.
    reads.initLabelValues(ReadStatus.REFUSED.name());
    decisionReads.initLabelValues("false");
  }

  void recordRequest(String route, int statusCode, long durationNanos) {
    requests.labelValues(route, Integer.toString(statusCode)).inc();
    durations.labelValues(route).observe((double) durationNanos / NANOS_PER_SECOND);
  }

  void recordEvent(String stream, String status) {
    events.labelValues(stream, status).inc();
  }

  void recordUnknownFields(String stream, long count) {
    unknownFields.labelValues(stream).inc(count);
  }

  void recordLateEvents(String stream, String source, long count) {
    lateEvents.labelValues(stream, source).inc(count);
  }

  void recordDecision(String stream, DecisionContext context) {
    recordEvent(stream, Objects.requireNonNull(context.write()).status().name());
    for (ReadResult result : context.results()) {
      if (result.status() == ReadStatus.FRESH || result.status() == ReadStatus.STALE) {
        decisionReads.labelValues(Boolean.toString(result.beforeWrite())).inc();
      }
    }
  }

  void recordRead(String status) {
    reads.labelValues(status).inc();
  }

  void recordBound(long boundMillis) {
    bounds.observe((double) boundMillis / MILLIS_PER_SECOND);
  }

  public PrometheusRegistry getRegistry() {
    return registry;
  }

  List<MetricSnapshot> collectSnapshots() {
    return registry.scrape().stream().toList();
  }
}
