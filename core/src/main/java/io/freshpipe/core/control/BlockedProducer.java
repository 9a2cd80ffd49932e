package io.freshpipe.core.control;

/**
 * A producer whose live writes fail, or wait longer than the staleness budget.
 *
 * @param name its Kafka {@code client.id} or declared source; empty if it has neither
 * @param stream empty for the Java client, whose refused writes a node does not decode
 */
public record BlockedProducer(
    Protocol protocol, String name, String stream, long blockedMillis, String reason) {
  /** The interface through which a producer writes. */
  public enum Protocol {
    JAVA,
    HTTP,
    KAFKA
  }
}
