package io.freshpipe.core.base.erasure;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.ArrayList;
import java.util.List;

/** Finds the entities that have the same keys, since a stream binds one field to them. */
public final class SharedKeyFields {
  private SharedKeyFields() {}

  /**
   * Returns {@code entity}, and then each entity that shares a field which can hold {@code key}
   * with an earlier one.
   */
  public static List<String> listEntities(Catalog catalog, String entity, String key) {
    boolean isLong = LongKeys.findCanonicalKey(key) != null;
    List<String> entities = new ArrayList<>(List.of(entity));
    for (int index = 0; index < entities.size(); index++) {
      for (StreamSchema stream : catalog.streams()) {
        for (StreamSchema.KeyBinding binding : stream.keys()) {
          if (binding.entity().equals(entities.get(index))
              && (isLong || stream.fields().get(binding.fieldIndex()).type() == FieldType.STRING)) {
            stream.keys().stream()
                .filter(other -> other.fieldIndex() == binding.fieldIndex())
                .map(StreamSchema.KeyBinding::entity)
                .filter(other -> !entities.contains(other))
                .forEachOrdered(entities::add);
          }
        }
      }
    }
    return entities;
  }
}
