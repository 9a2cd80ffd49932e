package io.freshpipe.server.kafka;

import java.time.Duration;

/**
 * The resource limits of the Kafka listener.
 *
 * @param maxRequestBytes the largest produce request, as sent
 * @param maxDecompressedBytes the total size of one request's records after decompression
 * @param maxBufferedBytes the total size of the unanswered requests of all connections
 * @param requestTimeout the time in which a request must arrive once the node has begun to read it
 * @param idleTimeout the time after which a connection with no traffic is closed
 */
public record KafkaLimits(
    int maxRequestBytes,
    int maxDecompressedBytes,
    int maxBufferedBytes,
    int maxConnections,
    Duration requestTimeout,
    Duration idleTimeout) {
  public static final KafkaLimits DEFAULT =
      new KafkaLimits(
          16 << 20, 32 << 20, 64 << 20, 4096, Duration.ofSeconds(30), Duration.ofMinutes(10));

  static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 16 << 10;

  /** A login takes up to two ApiVersions requests, a SaslHandshake and a SaslAuthenticate. */
  static final int MAX_UNAUTHENTICATED_REQUESTS = 16;

  static final int MAX_NON_PRODUCE_REQUEST_BYTES = 256 << 10;
  static final int MAX_BATCHES_PER_REQUEST = 10_000;
  static final int MAX_QUEUED_REQUESTS_PER_CONNECTION = 256;

  /** A connection reads no further request while it holds this many bytes. */
  static final int TARGET_BYTES_PER_CONNECTION = 4 << 20;

  public KafkaLimits withMaxBufferedBytes(int byteCount) {
    return new KafkaLimits(
        maxRequestBytes,
        maxDecompressedBytes,
        byteCount,
        maxConnections,
        requestTimeout,
        idleTimeout);
  }
}
