package io.freshpipe.protocol.catalog;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What determines the values of features besides their definitions, from feature level 4. A group's
 * id selects its rules, so they never change, and a replacement of the group has the newest.
 *
 * @param minExactSumGroupId the groups from this id on add doubles exactly; 0 if none does yet
 * @param timeZones oldest first. Without a copy, each node uses the rules of its own JDK.
 */
public record EvaluationRules(int minExactSumGroupId, List<TimeZoneRules> timeZones) {
  public static final EvaluationRules NONE = new EvaluationRules(0, List.of());

  public boolean hasExactSums(int groupId) {
    return minExactSumGroupId != 0 && groupId >= minExactSumGroupId;
  }

  public @Nullable TimeZoneRules findTimeZones(int groupId) {
    return timeZones.stream()
        .filter(rules -> rules.minGroupId() <= groupId)
        .reduce((older, newer) -> newer)
        .orElse(null);
  }

  /**
   * Returns the copies that a group's {@code group_by} applies to a stream's events, oldest first.
   * Each but the first applies from its {@link TimeZoneRules#findMinEventTime} on.
   */
  public List<TimeZoneRules> listRowTimeZones(int groupId, int streamId) {
    List<TimeZoneRules> copies = new ArrayList<>();
    for (TimeZoneRules copy : timeZones) {
      if (copy.minGroupId() <= groupId) {
        if (copy.findMinEventTime(streamId) == Long.MIN_VALUE) {
          copies.clear();
        }
        copies.add(copy);
      }
    }
    return copies;
  }

  /** Returns the rules of derived features and of new groups. */
  public @Nullable TimeZoneRules findNewestTimeZones() {
    return findTimeZones(Integer.MAX_VALUE);
  }
}
