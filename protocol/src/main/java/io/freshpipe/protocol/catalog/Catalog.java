package io.freshpipe.protocol.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The streams and view versions of a cluster. A stream's id is its index plus 1. */
public record Catalog(List<StreamSchema> streams, List<ViewEntry> views, int nextViewId) {
  public static final Catalog EMPTY = new Catalog(List.of(), List.of(), 1);

  /** The version number that selects a view's active version. */
  public static final int ACTIVE_VERSION = 0;

  public @Nullable StreamSchema findStream(int streamId) {
    return streamId >= 1 && streamId <= streams.size() ? streams.get(streamId - 1) : null;
  }

  public @Nullable StreamSchema findStream(String name) {
    for (StreamSchema stream : streams) {
      if (stream.name().equals(name)) {
        return stream;
      }
    }
    return null;
  }

  public @Nullable ViewEntry findView(int viewId) {
    for (ViewEntry view : views) {
      if (view.definition().id() == viewId) {
        return view;
      }
    }
    return null;
  }

  public @Nullable ViewEntry findView(String name, int version) {
    for (ViewEntry view : views) {
      boolean isSelected =
          version == ACTIVE_VERSION ? view.active() : view.definition().version() == version;
      if (isSelected && view.definition().name().equals(name)) {
        return view;
      }
    }
    return null;
  }
}
