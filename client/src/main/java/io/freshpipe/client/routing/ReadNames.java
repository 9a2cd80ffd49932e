package io.freshpipe.client.routing;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadArgumentEncoder;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The views and features that a decision names. Its event is stored only while they exist. */
record ReadNames(RoutingCache routing, List<KeyRead> reads) {
  static String describeUnknownView(KeyRead read) {
    String version = read.version() == Catalog.ACTIVE_VERSION ? "" : " version " + read.version();
    return "unknown view '" + read.view() + "'" + version;
  }

  boolean hasNamedVersion() {
    for (KeyRead read : reads) {
      if (read.version() != Catalog.ACTIVE_VERSION) {
        return true;
      }
    }
    return false;
  }

  /** Returns an error for a view or feature that the catalog lacks, or null. */
  @Nullable String findRemovedName() {
    for (KeyRead read : reads) {
      ViewEntry view = routing.getTable().catalog().findView(read.view(), read.version());
      String error =
          view == null
              ? describeUnknownView(read)
              : ReadArgumentEncoder.describeUnknownFeature(view.definition(), read);
      if (error != null) {
        return error;
      }
    }
    return null;
  }
}
