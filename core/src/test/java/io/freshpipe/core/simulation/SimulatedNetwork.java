package io.freshpipe.core.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Delays, drops, duplicates and reorders messages between endpoints. Client ids exceed all node
 * ids.
 */
final class SimulatedNetwork {
  private final Timeline timeline;
  private final RandomGenerator random;
  private final long baseDelayNanos;
  private final Map<Link, Integer> cutCounts = new HashMap<>();
  private final Map<Link, Long> extraDelayNanos = new HashMap<>();
  private final Map<Link, Long> lastArrivalNanos = new HashMap<>();
  private final Map<Link, List<Runnable>> heldMessages = new HashMap<>();
  private ToLongFunction<Link> distanceNanos = _ -> 0;
  private double faultProbability;
  private boolean refusesCutLinks;
  private Set<Link> lossyLinks = Set.of();

  record Link(int fromId, int toId) {
    Link reverse() {
      return new Link(/* fromId= */ toId, /* toId= */ fromId);
    }
  }

  SimulatedNetwork(Timeline timeline, RandomGenerator random, long baseDelayNanos) {
    this.timeline = timeline;
    this.random = random;
    this.baseDelayNanos = baseDelayNanos;
  }

  /** Sets the probability of each of loss, duplication and reordering for a peer frame. */
  void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Adds a permanent one-way delay to each link. */
  void setDistances(ToLongFunction<Link> newDistanceNanos) {
    distanceNanos = newDistanceNanos;
  }

  /** Cuts a link until {@link #restoreLink}. */
  void cutLink(Link link) {
    cutCounts.merge(link, 1, Integer::sum);
  }

  void cutLink(Link link, long durationNanos) {
    cutLink(link);
    timeline.schedule(durationNanos, () -> restoreLink(link));
  }

  void delayLink(Link link, long delayNanos, long durationNanos) {
    extraDelayNanos.put(link, delayNanos);
    timeline.schedule(durationNanos, () -> extraDelayNanos.remove(link));
  }

  /** Makes a cut link refuse connections, as a firewall can, instead of dropping their packets. */
  void setRefusesCutLinks(boolean refuses) {
    refusesCutLinks = refuses;
  }

  boolean isRefused(int fromId, int toId, boolean isProcessDown) {
    return (isCut(fromId, toId) || cutCounts.containsKey(new Link(fromId, toId).reverse()))
        ? refusesCutLinks
        : isProcessDown;
  }

  /** Makes the senders on {@code links} report retransmissions. Delivery does not change. */
  void setLossyLinks(Set<Link> links) {
    lossyLinks = links;
  }

  boolean isLossy(int fromId, int toId) {
    return lossyLinks.contains(new Link(fromId, toId));
  }

  boolean isCut(int fromId, int toId) {
    return cutCounts.containsKey(new Link(fromId, toId));
  }

  /** Sends a message that may be lost, duplicated or delivered long after later ones. */
  void sendUnreliably(int fromId, int toId, Runnable delivery) {
    if (isCut(fromId, toId) || random.nextDouble() < faultProbability) {
      return;
    }
    if (random.nextDouble() < faultProbability) {
      timeline.schedule(random.nextLong(2 * Timeline.SECOND), delivery);
    }
    if (random.nextDouble() < faultProbability) {
      timeline.schedule(random.nextLong(50 * Timeline.MILLISECOND), delivery);
    } else {
      sendInOrder(fromId, toId, delivery);
    }
  }

  /** Sends a message that a cut link holds back, in order, as TCP does. */
  void sendReliably(int fromId, int toId, Runnable delivery) {
    Link link = new Link(fromId, toId);
    if (isCut(fromId, toId)) {
      heldMessages.computeIfAbsent(link, _ -> new ArrayList<>()).add(delivery);
    } else {
      sendInOrder(fromId, toId, delivery);
    }
  }

  void restoreLink(Link link) {
    if (cutCounts.computeIfPresent(link, (_, count) -> count == 1 ? null : count - 1) == null
        && heldMessages.containsKey(link)) {
      heldMessages
          .remove(link)
          .forEach(delivery -> sendInOrder(link.fromId(), link.toId(), delivery));
    }
  }

  private void sendInOrder(int fromId, int toId, Runnable delivery) {
    Link link = new Link(fromId, toId);
    long arrivalNanos =
        timeline.getNowNanos()
            + baseDelayNanos
            + random.nextLong(baseDelayNanos)
            + distanceNanos.applyAsLong(link)
            + extraDelayNanos.getOrDefault(link, 0L);
    timeline.schedule(
        lastArrivalNanos.merge(link, arrivalNanos, Math::max) - timeline.getNowNanos(), delivery);
  }
}
