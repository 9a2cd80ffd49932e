package io.freshpipe.bench.workload;

import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.Catalog;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/**
 * Assigns the template's rows to an entity's live keys: in each partition, the most frequent key
 * gets rank 0, and so on. Keys whose values the oracle checks get none, since it needs their
 * events.
 */
public final class SeededKeys {
  public static final int NO_RANK = -1;

  /** The version whose rows are seeded. A fold builds the template's own keys instead. */
  public static final int SEEDED_VERSION = 1;

  /** A prime, so that every generator owns some of the sampled keys. */
  static final int SAMPLE_STRIDE = 127;

  /** Receives one assignment. {@code keyNumber} counts the keys of all generators. */
  public interface Visitor {
    void visitKey(int keyNumber, int partition, int rank);
  }

  private SeededKeys() {}

  public static void visitKeys(
      KeySpace keySpace, int rankCount, Catalog catalog, int partitionCount, Visitor visitor) {
    int entityId = keySpace.findEntityId(catalog);
    int[] partitions =
        IntStream.range(0, keySpace.getClusterKeyCount())
            .parallel()
            .map(
                number ->
                    Partitioner.computePartition(
                        entityId,
                        keySpace.formatKeyNumber(number).getBytes(StandardCharsets.UTF_8),
                        partitionCount))
            .toArray();
    int[] nextRanks = new int[partitionCount];
    for (int number = KeySpace.HOT_SAMPLE_SIZE; number < partitions.length; number++) {
      if (number % SAMPLE_STRIDE != 0 && nextRanks[partitions[number]] < rankCount) {
        visitor.visitKey(number, partitions[number], nextRanks[partitions[number]]++);
      }
    }
  }
}
