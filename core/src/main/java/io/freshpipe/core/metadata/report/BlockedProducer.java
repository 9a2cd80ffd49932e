package io.freshpipe.core.metadata.report;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A producer whose live writes fail, or wait longer than the staleness budget.
 *
 * @param name its Kafka {@code client.id} or declared source; empty if it has neither
 * @param stream empty for the Java client, whose refused writes a node does not decode
 * @param unusableSchemaId the missing or unusable schema for which a Kafka batch waits, or null
 */
public record BlockedProducer(
    Protocol protocol,
    String name,
    String stream,
    long blockedMillis,
    String reason,
    @Nullable Integer unusableSchemaId) {
  /** Longer than a write's timeout, so that a producer that retries stays listed. */
  public static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Clients resend the writes that a change of leader refuses. */
  public static final long MIN_BLOCKED_NANOS = TimeUnit.SECONDS.toNanos(1);

  public BlockedProducer(
      Protocol protocol, String name, String stream, long blockedMillis, String reason) {
    this(protocol, name, stream, blockedMillis, reason, null);
  }

  /** The interface through which a producer writes. */
  public enum Protocol {
    JAVA,
    HTTP,
    KAFKA
  }
}
