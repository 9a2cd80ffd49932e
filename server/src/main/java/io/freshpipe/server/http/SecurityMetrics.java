package io.freshpipe.server.http;

import io.freshpipe.server.security.NodeSecurity;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.time.Instant;

/** The metrics of the two security faults that have no other symptom until they do harm. */
final class SecurityMetrics {
  private SecurityMetrics() {}

  static void registerGauges(NodeSecurity security, PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("freshpipe_certificate_remaining_seconds")
        .help("Time until the certificate that the node loaded expires; +Inf without TLS.")
        .callback(gauge -> gauge.call(computeRemainingSeconds(security)))
        .register(registry);
    GaugeWithCallback.builder()
        .name("freshpipe_tokens_reload_failed")
        .help(
            "1 while the tokens file or a certificate file is invalid or unreadable, so that revocations have no effect.")
        .callback(
            gauge ->
                gauge.call(
                    security.authenticator().hasReloadFailed()
                            || security.transport().hasReloadFailed()
                        ? 1
                        : 0))
        .register(registry);
  }

  private static double computeRemainingSeconds(NodeSecurity security) {
    Instant expiry = security.transport().getCertificateExpiry();
    return expiry == null
        ? Double.POSITIVE_INFINITY
        : (double) Duration.between(Instant.now(), expiry).toSeconds();
  }
}
