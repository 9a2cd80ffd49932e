package peer;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Event encoding, key distribution and key routing shared by the clients and the Flink job. */
final class Workload {
  static final String HOST = "127.0.0.1";
  static final int CARD_COUNT = 1_200_000;
  static final int PARTITION_COUNT = Integer.getInteger("partition_count");
  private static final int VALUE_BYTES = 92;
  private static final double ZIPF_EXPONENT = 0.9;

  private final double[] cumulativeWeights = new double[CARD_COUNT];

  Workload() {
    double total = 0;
    for (int rank = 0; rank < CARD_COUNT; rank++) {
      total += Math.pow(rank + 1, -ZIPF_EXPONENT);
      cumulativeWeights[rank] = total;
    }
  }

  long sampleCard(SplittableRandom random) {
    int index =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[CARD_COUNT - 1]));
    return index < 0 ? -index - 1 : index;
  }

  static int getPartition(long card) {
    return (int) (((card * 0x9E3779B97F4A7C15L) >>> 33) % PARTITION_COUNT);
  }

  static int getShard(long card, int shardCount) {
    return (int) (card % shardCount);
  }

  static byte[] encodeRedisKey(String prefix, long card) {
    return (prefix + card).getBytes(StandardCharsets.ISO_8859_1);
  }

  /**
   * Returns an 8-byte key and a 92-byte value: card, event time in ms, amount, country, padding.
   */
  static ProducerRecord<byte[], byte[]> createRecord(
      String topic, long card, long timeMs, SplittableRandom random) {
    byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(card).array();
    byte[] value =
        ByteBuffer.allocate(VALUE_BYTES)
            .putLong(card)
            .putLong(timeMs)
            .putInt(1 + random.nextInt(50_000))
            .putInt(random.nextInt(200))
            .array();
    return new ProducerRecord<>(topic, getPartition(card), key, value);
  }
}
