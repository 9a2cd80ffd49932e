package io.freshpipe.core.log.write;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.Request.Write;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/**
 * The metadata versions that last removed a name which a decision's reads can have. A leader
 * refuses a decision's write from before then, so that the client checks its reads again.
 */
public final class ViewRemovals {
  // The removal of a view, or of a feature from its active version.
  private long activeNameRemovalVersion;
  private long viewVersionRemovalVersion;

  /** {@code previous} is null for the node's first catalog, whose changes are unknown. */
  public void applyCatalog(@Nullable Catalog previous, Catalog current, long metadataVersion) {
    if (previous == null) {
      activeNameRemovalVersion = metadataVersion;
      return;
    }
    for (ViewEntry view : previous.views()) {
      if (current.findView(view.definition().id()) == null) {
        viewVersionRemovalVersion = metadataVersion;
      }
      if (view.active() && !hasActiveNames(current, view.definition())) {
        activeNameRemovalVersion = metadataVersion;
      }
    }
  }

  boolean mayAffectReadsOf(Write decision) {
    return decision.metadataVersion() < activeNameRemovalVersion
        || (decision.metadataVersion() < viewVersionRemovalVersion
            && !decision.readsOnlyActiveVersions());
  }

  private static boolean hasActiveNames(Catalog catalog, ViewDefinition view) {
    ViewEntry active = catalog.findView(view.name(), Catalog.ACTIVE_VERSION);
    return active != null
        && (active.definition().id() == view.id()
            || new HashSet<>(active.definition().listAnswerNames())
                .containsAll(view.listAnswerNames()));
  }
}
