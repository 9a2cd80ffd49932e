package io.freshpipe.protocol.catalog;

import java.util.List;

/**
 * A copy of one JDK's time zone database.
 *
 * @param minGroupId the feature groups from this id on use it, up to those of the next copy
 * @param version the IANA release, such as {@code 2026a}. A later one is a greater string.
 * @param data the Base64 text of all zones' names and rules
 * @param horizons the streams whose expired events keep their rows
 */
public record TimeZoneRules(int minGroupId, String version, String data, List<Horizon> horizons) {
  /**
   * A {@code group_by} evaluates the stream's events before {@code eventTime} as it did with the
   * previous copy, since retention may have deleted all but the newest of each row.
   */
  public record Horizon(int streamId, long eventTime) {}

  public TimeZoneRules(int minGroupId, String version, String data) {
    this(minGroupId, version, data, List.of());
  }

  /** Returns the first event time to which a {@code group_by} applies this copy. */
  public long findMinEventTime(int streamId) {
    return horizons.stream()
        .filter(horizon -> horizon.streamId() == streamId)
        .mapToLong(Horizon::eventTime)
        .findFirst()
        .orElse(Long.MIN_VALUE);
  }

  @Override
  public String toString() {
    return version + " from group " + minGroupId;
  }
}
