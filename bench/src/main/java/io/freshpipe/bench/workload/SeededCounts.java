package io.freshpipe.bench.workload;

import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The events that a {@link SeededHistory} adds to the rows of one generator's keys. Immutable. */
public final class SeededCounts {
  private final WorkloadFile file;
  private final SeededReplays replays;
  private final Catalog catalog;
  private final int partitionCount;
  private final List<TemplateKeys> templates = new ArrayList<>();
  private final List<int[]> ranksByKeyIndex = new ArrayList<>();

  public SeededCounts(
      Workload workload,
      SeededHistory history,
      SeededReplays replays,
      Catalog catalog,
      int partitionCount) {
    file = workload.getFile();
    this.replays = replays;
    this.catalog = catalog;
    this.partitionCount = partitionCount;
    Scale scale = workload.getScale();
    for (KeySpace keySpace : workload.getKeySpaces()) {
      TemplateKeys template = new TemplateKeys(workload.getFile(), keySpace.getEntity(), history);
      int[] ranks = new int[Math.ceilDiv(keySpace.getClusterKeyCount(), scale.generatorCount())];
      Arrays.fill(ranks, SeededKeys.NO_RANK);
      SeededKeys.visitKeys(
          keySpace,
          template.getRankCount(),
          catalog,
          partitionCount,
          (keyNumber, _, rank) -> {
            if (keyNumber % scale.generatorCount() == scale.generatorIndex()) {
              ranks[keyNumber / scale.generatorCount()] = rank;
            }
          });
      templates.add(template);
      ranksByKeyIndex.add(ranks);
    }
  }

  /** Returns a key's seeded events in a view's {@code version} from {@code startMillis} on. */
  public long countEvents(
      ViewModel view, int keyIndex, int version, String stream, long startMillis) {
    KeySpace keySpace = view.keySpace();
    int partition =
        Partitioner.computePartition(
            keySpace.findEntityId(catalog),
            keySpace.formatKey(keyIndex).getBytes(StandardCharsets.UTF_8),
            partitionCount);
    int rank = ranksByKeyIndex.get(keySpace.getId())[keyIndex];
    return rank == SeededKeys.NO_RANK
            || !replays.hasLiveKeys(file, view.name(), version, partition, partitionCount)
        ? 0
        : templates.get(keySpace.getId()).countEventsSince(rank, stream, startMillis);
  }
}
