package io.freshpipe.client;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.RoutingTable;
import java.util.List;

/** Fetches a catalog by which a version may be refused as unknown, or as not {@code READY}. */
public final class ViewLookup {
  private static final long POLL_INTERVAL_MILLIS = 100;

  private ViewLookup() {}

  /** A view's name, with a version's number or {@link Catalog#ACTIVE_VERSION}. */
  public record Version(String view, int number) {}

  /**
   * Blocks. A catalog that lacks one of {@code versions} is confirmed by a metadata leader. No
   * command awaits the spread of a {@code READY}, so one node can show it before another has it.
   */
  public static RoutingTable fetchTable(FreshpipeClient client, List<Version> versions)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Limits.STALENESS_BUDGET.toNanos();
    while (true) {
      RoutingTable table = refreshTable(client, versions);
      if (versions.stream().noneMatch(version -> hasState(table, version, ViewState.REPLAYING))
          || System.nanoTime() - deadlineNanos > 0) {
        return table;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private static RoutingTable refreshTable(FreshpipeClient client, List<Version> versions) {
    return client.awaitResult(
        client.refreshRouting(
            table ->
                versions.stream().allMatch(version -> hasState(table, version, ViewState.READY))));
  }

  private static boolean hasState(RoutingTable table, Version version, ViewState state) {
    ViewEntry view = table.catalog().findView(version.view(), version.number());
    return view != null && view.state() == state;
  }
}
