package io.freshpipe.core.controller;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import org.jspecify.annotations.Nullable;

/** Records which rules all leaders follow when they copy events to a key. */
final class AddedKeys {
  private AddedKeys() {}

  /** Marks the keys that an {@code apply} at feature level 5 has added to {@code previous}. */
  static Catalog markKeys(Catalog previous, Catalog catalog) {
    return catalog.withStreams(
        catalog.streams().stream()
            .map(stream -> markKeys(previous.findStream(stream.id()), stream))
            .toList());
  }

  private static StreamSchema markKeys(@Nullable StreamSchema previous, StreamSchema stream) {
    return previous == null
        ? stream
        : stream.withKeys(
            stream.keys().stream()
                .map(
                    key ->
                        previous.findKey(key.entityId()) == null ? key.withRoundedSeconds() : key)
                .toList());
  }
}
