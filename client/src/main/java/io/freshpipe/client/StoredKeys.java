package io.freshpipe.client;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts a read's key as a write would, since a long field stores "007" under the key "7". */
public final class StoredKeys {
  private StoredKeys() {}

  /** Returns the key under which the view's streams store {@code key}, or null if they differ. */
  public static @Nullable String findStoredKey(Catalog catalog, ViewDefinition view, String key) {
    if (convertToLongKey(key).equals(key)) {
      return key;
    }
    return findStoredKey(
        view.features().stream()
            .map(feature -> Objects.requireNonNull(catalog.findStream(feature.streamId())))
            .toList(),
        view.entityId(),
        key);
  }

  /** Returns the key under which {@code streams} store {@code key}, or null if they differ. */
  public static @Nullable String findStoredKey(
      List<StreamSchema> streams, int entityId, String key) {
    Set<FieldType> types = EnumSet.noneOf(FieldType.class);
    for (StreamSchema stream : streams) {
      stream.keys().stream()
          .filter(binding -> binding.entityId() == entityId)
          .forEach(binding -> types.add(stream.fields().get(binding.fieldIndex()).type()));
    }
    if (!types.contains(FieldType.LONG)) {
      return key;
    }
    return types.contains(FieldType.STRING) ? null : convertToLongKey(key);
  }

  /** Returns {@code key} itself if a long field keeps or rejects it. */
  private static String convertToLongKey(String key) {
    boolean isPlainInteger = !key.startsWith("0");
    for (int i = 0; i < key.length(); i++) {
      char character = key.charAt(i);
      if (character < '0' || character > '9') {
        if ("+-.eE".indexOf(character) < 0) {
          return key;
        }
        isPlainInteger = false;
      }
    }
    try {
      return isPlainInteger ? key : Long.toString(InputValues.toLong("key", key));
    } catch (InvalidInputException e) {
      return key;
    }
  }
}
