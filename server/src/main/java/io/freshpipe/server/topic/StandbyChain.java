package io.freshpipe.server.topic;

import io.freshpipe.protocol.message.SourcePart;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Applies a {@link TopicReaderFailover} to each part after a node's own, for as long as the
 * previous one has needed a standby. So a silent part has a standby even if its predecessors are
 * silent too.
 */
final class StandbyChain {
  // By distance from the own part, minus 1.
  private final List<TopicReaderFailover> rules = new ArrayList<>();
  private List<SourcePart> selectedParts = List.of();
  private List<SourcePart> endedParts = List.of();

  /** Returns the parts that the last {@link #selectParts} omitted, but the one before it had. */
  List<SourcePart> getEndedParts() {
    return endedParts;
  }

  /**
   * Returns the parts that the node reads as a standby. See {@link
   * TopicReaderFailover#updateClaims}.
   */
  List<SourcePart> selectParts(
      SourcePart ownPart,
      ToLongFunction<SourcePart> getClaim,
      ToLongFunction<SourcePart> sumStoredOffsets,
      long nowNanos) {
    List<SourcePart> parts = new ArrayList<>();
    for (int distance = 1; distance < ownPart.count(); distance++) {
      if (rules.size() < distance) {
        rules.add(new TopicReaderFailover(nowNanos));
      }
      TopicReaderFailover rule = rules.get(distance - 1);
      SourcePart part =
          new SourcePart((ownPart.index() + distance) % ownPart.count(), ownPart.count());
      long claim = getClaim.applyAsLong(part);
      long offsetSum = claim == 0 ? sumStoredOffsets.applyAsLong(part) : 0;
      if (rule.updateClaims(getClaim.applyAsLong(ownPart), claim, offsetSum, nowNanos)) {
        parts.add(part);
      }
      if (!rule.hasRecentLease(nowNanos)) {
        rules.subList(distance, rules.size()).clear();
        break;
      }
    }
    endedParts = selectedParts.stream().filter(part -> !parts.contains(part)).toList();
    selectedParts = parts;
    return parts;
  }
}
