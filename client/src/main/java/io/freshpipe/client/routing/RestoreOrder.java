package io.freshpipe.client.routing;

import static io.freshpipe.protocol.message.MetadataVersions.getRestoreEpoch;
import static io.freshpipe.protocol.message.MetadataVersions.getSequence;

import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.VersionGap;

/** Compares routing tables that a restore may separate. */
final class RestoreOrder {
  private RestoreOrder() {}

  /**
   * Returns whether {@code table} is later than {@code other}. The gaps decide before the restore
   * epochs, since a restore that is unmarked, or marked with an earlier time, lowers the epoch.
   */
  static boolean isLater(RoutingTable table, RoutingTable other) {
    return hasDiscarded(table, other)
        || (table.metadataVersion() > other.metadataVersion() && !hasDiscarded(other, table));
  }

  /** Returns false if a restore is known to separate the two tables. */
  static boolean shareHistory(RoutingTable first, RoutingTable second) {
    return getRestoreEpoch(first.metadataVersion()) == getRestoreEpoch(second.metadataVersion())
        && !hasDiscarded(first, second)
        && !hasDiscarded(second, first);
  }

  private static boolean hasDiscarded(RoutingTable restored, RoutingTable earlier) {
    return getSequence(earlier.metadataVersion()) >= VersionGap.MIN_TIME_SEQUENCE
        && VersionGap.isSkipped(restored.versionGaps(), earlier.metadataVersion());
  }
}
