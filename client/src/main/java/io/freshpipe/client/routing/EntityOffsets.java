package io.freshpipe.client.routing;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** An event's offsets by entity, immutable and in order, in a third of a hash map's memory. */
final class EntityOffsets extends AbstractMap<String, Long> {
  private final String[] entities;
  private final long[] offsets;

  EntityOffsets(String[] entities, long[] offsets) {
    this.entities = entities;
    this.offsets = offsets;
  }

  @Override
  public @Nullable Long get(@Nullable Object entity) {
    for (int i = 0; i < entities.length; i++) {
      if (entities[i].equals(entity)) {
        return offsets[i];
      }
    }
    return null;
  }

  @Override
  public int size() {
    return entities.length;
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super Long> action) {
    for (int i = 0; i < entities.length; i++) {
      action.accept(entities[i], offsets[i]);
    }
  }

  @Override
  public Set<Map.Entry<String, Long>> entrySet() {
    Map<String, Long> copy = new LinkedHashMap<>();
    forEach(copy::put);
    return Collections.unmodifiableMap(copy).entrySet();
  }
}
