package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link RoutingCore}.
 *
 * @param bootstrapAddresses client addresses as {@code host:port}
 * @param maxLinger the limit on the interval between two frames of writes to one node
 * @param preferredNodeId the node that serves reads among equally healthy replicas, or {@code
 *     NO_NODE}
 * @param zone the zone whose replicas serve reads while they are healthy, or null
 * @param blockedNodes selects the node ids whose traffic is dropped at present, for fault drills
 */
public record RoutingConfig(
    List<String> bootstrapAddresses,
    Duration maxLinger,
    int preferredNodeId,
    @Nullable String zone,
    IntPredicate blockedNodes) {
  public static final Duration DEFAULT_MAX_LINGER = Duration.ofMillis(100);

  public RoutingConfig {
    bootstrapAddresses = List.copyOf(bootstrapAddresses);
    if (bootstrapAddresses.isEmpty()) {
      throw new IllegalArgumentException("at least one bootstrap address is required");
    }
    if (maxLinger.isNegative() || maxLinger.compareTo(Duration.ofSeconds(1)) > 0) {
      throw new IllegalArgumentException(
          "maxLinger must be between 0 and 1 s, but is " + maxLinger);
    }
  }

  /** Uses the default of every other setting. */
  public RoutingConfig(List<String> bootstrapAddresses) {
    this(bootstrapAddresses, DEFAULT_MAX_LINGER, NodeAddress.NO_NODE, null, nodeId -> false);
  }
}
