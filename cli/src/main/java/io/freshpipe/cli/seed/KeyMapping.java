package io.freshpipe.cli.seed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.SeededKeys;
import io.freshpipe.bench.workload.TemplateKeys;
import io.freshpipe.protocol.catalog.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Maps one entity's template keys to the live keys of some partitions. Immutable. */
final class KeyMapping {
  private final KeySpace keySpace;
  private final Map<String, Integer> ranksByTemplateKey = new HashMap<>();
  private final Map<Integer, List<Integer>> keyNumbersByPartition = new HashMap<>();

  KeyMapping(
      SeedTemplate template,
      KeySpace keySpace,
      Catalog catalog,
      int partitionCount,
      Set<Integer> partitions) {
    this.keySpace = keySpace;
    TemplateKeys keys = new TemplateKeys(template.file(), keySpace.getEntity(), template.history());
    for (int rank = 0; rank < keys.getRankCount(); rank++) {
      ranksByTemplateKey.put(keys.formatKey(rank, 0), rank);
    }
    partitions.forEach(partition -> keyNumbersByPartition.put(partition, new ArrayList<>()));
    SeededKeys.visitKeys(
        keySpace,
        keys.getRankCount(),
        catalog,
        partitionCount,
        (keyNumber, partition, _) -> {
          List<Integer> keyNumbers = keyNumbersByPartition.get(partition);
          if (keyNumbers != null) {
            keyNumbers.add(keyNumber);
          }
        });
  }

  /** A retired key, or one for which {@code partition} has no live key left, stays as it is. */
  byte[] mapKey(int partition, byte[] templateKey) {
    List<Integer> keyNumbers = Objects.requireNonNull(keyNumbersByPartition.get(partition));
    Integer rank = ranksByTemplateKey.get(new String(templateKey, UTF_8));
    return rank == null || rank >= keyNumbers.size()
        ? templateKey
        : keySpace.formatKeyNumber(keyNumbers.get(rank)).getBytes(UTF_8);
  }
}
