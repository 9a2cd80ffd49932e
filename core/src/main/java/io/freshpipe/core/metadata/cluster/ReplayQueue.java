package io.freshpipe.core.metadata.cluster;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Regrouping;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits concurrent replays, since each costs the event loop statuses and reports for every
 * partition. The choice depends only on the catalog, so all nodes work on the same versions.
 */
public final class ReplayQueue {
  private static final int MAX_RUNNING_COUNT = 32;

  private ReplayQueue() {}

  /** Returns the versions that are not {@code READY}, and do not wait for earlier replays. */
  public static List<ViewEntry> listAdmittedVersions(Catalog catalog) {
    List<ViewEntry> versions = new ArrayList<>();
    int replayCount = 0;
    // A version without its own group only compiles, so it waits only for others of its kind.
    int compilationCount = 0;
    for (ViewEntry view : catalog.views()) {
      if (view.state() == ViewState.REPLAYING
          ? (view.hasOwnGroup() ? ++replayCount : ++compilationCount) <= MAX_RUNNING_COUNT
          : view.state() != ViewState.READY) {
        versions.add(view);
      }
    }
    return versions;
  }

  /** Returns the ids of the groups for which those versions or a regrouping wait. */
  public static Set<Integer> collectAdmittedGroupIds(Catalog catalog) {
    Set<Integer> groupIds = new HashSet<>();
    listAdmittedVersions(catalog).forEach(view -> groupIds.addAll(view.listGroupIds()));
    Regrouping regrouping = catalog.regrouping();
    if (regrouping != null) {
      groupIds.add(regrouping.group().id());
    }
    return groupIds;
  }
}
