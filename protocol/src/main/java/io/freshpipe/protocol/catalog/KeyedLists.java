package io.freshpipe.protocol.catalog;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Computes and applies the difference between lists whose elements have unique keys. */
public final class KeyedLists {
  private KeyedLists() {}

  /** Returns the elements of {@code target} that {@code base} lacks, or has with another value. */
  public static <T, K> List<T> findChanged(List<T> base, List<T> target, Function<T, K> getKey) {
    Map<K, T> baseByKey = indexByKey(base, getKey);
    return target.stream()
        .filter(element -> !element.equals(baseByKey.get(getKey.apply(element))))
        .toList();
  }

  public static <T, K> List<K> findRemovedKeys(
      List<T> base, List<T> target, Function<T, K> getKey) {
    Map<K, T> targetByKey = indexByKey(target, getKey);
    return base.stream().map(getKey).filter(key -> !targetByKey.containsKey(key)).toList();
  }

  /** A changed element keeps its position, and one with a new key is appended. */
  public static <T, K> List<T> merge(
      List<T> base, List<T> changed, List<K> removedKeys, Function<T, K> getKey) {
    Map<K, T> elementsByKey = indexByKey(base, getKey);
    removedKeys.forEach(elementsByKey::remove);
    elementsByKey.putAll(indexByKey(changed, getKey));
    return List.copyOf(elementsByKey.values());
  }

  private static <T, K> Map<K, T> indexByKey(List<T> elements, Function<T, K> getKey) {
    Map<K, T> elementsByKey = new LinkedHashMap<>();
    elements.forEach(element -> elementsByKey.put(getKey.apply(element), element));
    return elementsByKey;
  }
}
