package io.freshpipe.protocol.catalog;

/**
 * A copy of one JDK's time zone database.
 *
 * @param minGroupId the feature groups from this id on use it, up to those of the next copy
 * @param version the IANA release, such as {@code 2026a}. A later one is a greater string.
 * @param data the Base64 text of all zones' names and rules
 */
public record TimeZoneRules(int minGroupId, String version, String data) {
  @Override
  public String toString() {
    return version + " from group " + minGroupId;
  }
}
