package io.freshpipe.protocol.catalog;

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

  /** Returns the rules of derived features and of new groups. */
  public @Nullable TimeZoneRules findNewestTimeZones() {
    return findTimeZones(Integer.MAX_VALUE);
  }
}
