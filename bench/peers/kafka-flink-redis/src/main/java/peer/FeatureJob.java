package peer;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.tuple.Tuple4;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Flink job in a MiniCluster: Kafka source, keyBy(card), windowed aggregates in heap state, Redis
 * sink.
 */
public final class FeatureJob {
  private static final LongAdder PROCESSED_COUNT = new LongAdder();

  /**
   * Reads commands from stdin: "TOPIC MAX_RATE" (events/s; 0 is unlimited) starts the job from the
   * earliest offset, and "stop" cancels it. The JVM outlives its jobs, as in a session cluster, and
   * keeps compiled code.
   */
  public static void main(String[] arguments) throws Exception {
    CounterFile.startPublisher(System.getProperty("counter_file"), PROCESSED_COUNT::sum);
    JobClient job = null;
    for (Scanner commands = new Scanner(System.in); commands.hasNextLine(); ) {
      String[] words = commands.nextLine().split(" ");
      if (words[0].equals("stop")) job.cancel().get();
      else job = startJob(words[0], Double.parseDouble(words[1]));
    }
    System.exit(0);
  }

  private static JobClient startJob(String topic, double maxRate) throws Exception {
    String redisPorts = System.getProperty("redis_ports");
    int parallelism = Integer.getInteger("parallelism");
    long lingerMs = Long.getLong("linger_ms");

    Map<String, String> settings = new HashMap<>();
    for (String key :
        new String[] {
          "rest.address",
          "rest.bind-address",
          "jobmanager.bind-host",
          "jobmanager.rpc.address",
          "taskmanager.bind-host",
          "taskmanager.host"
        }) {
      settings.put(key, Workload.HOST);
    }
    // A cancelled job's MiniCluster may still hold its port when the next one starts.
    settings.put("rest.bind-port", "0");
    settings.put("state.backend.type", "hashmap");
    settings.put("pipeline.object-reuse", "true");
    settings.put("pipeline.generic-types", "false");
    settings.put("restart-strategy.type", "none");
    settings.put("execution.buffer-timeout.interval", Math.min(lingerMs, 50) + " ms");
    settings.put("execution.checkpointing.interval", "20 s");
    settings.put(
        "execution.checkpointing.dir",
        "file://" + System.getProperty("java.io.tmpdir") + "/checkpoints");
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(
            parallelism, Configuration.fromMap(settings));

    KafkaSource<Tuple4<Long, Long, Integer, Integer>> source =
        KafkaSource.<Tuple4<Long, Long, Integer, Integer>>builder()
            .setBootstrapServers(System.getProperty("bootstrap"))
            .setTopics(topic)
            .setStartingOffsets(OffsetsInitializer.earliest())
            .setDeserializer(new EventDeserializer(maxRate))
            .setProperty("commit.offsets.on.checkpoint", "false")
            .setProperty("fetch.min.bytes", "1")
            .setProperty("fetch.max.wait.ms", "100")
            .setProperty("max.poll.records", "5000")
            .setProperty("receive.buffer.bytes", "-1")
            .build();
    Sink<Tuple2<Long, byte[]>> sink = context -> new RedisWriter(redisPorts, topic + ":", lingerMs);
    environment
        .fromSource(source, WatermarkStrategy.noWatermarks(), topic)
        .keyBy(event -> event.f0, Types.LONG)
        .map(new FeatureFunction())
        .sinkTo(sink);
    return environment.executeAsync(topic);
  }

  /**
   * Decodes (card, time in ms, amount, country) and limits the job to maxRate events/s; 0 is
   * unlimited.
   */
  static final class EventDeserializer
      implements KafkaRecordDeserializationSchema<Tuple4<Long, Long, Integer, Integer>> {
    private static final int EVENTS_PER_CHECK = 256;
    private static final long MAX_CATCH_UP_NS = 1_000_000_000;
    // Shared, since equal caps for the subtasks would leave the busiest partition to finish alone.
    private static final AtomicLong NEXT_CHECK_NS = new AtomicLong();
    private final double maxRate;
    private long eventCount;

    EventDeserializer(double maxRate) {
      this.maxRate = maxRate;
      NEXT_CHECK_NS.set(System.nanoTime());
    }

    @Override
    public void deserialize(
        ConsumerRecord<byte[], byte[]> record,
        Collector<Tuple4<Long, Long, Integer, Integer>> output) {
      if (maxRate > 0 && eventCount++ % EVENTS_PER_CHECK == 0) {
        long nowNs = System.nanoTime();
        long intervalNs = (long) (EVENTS_PER_CHECK * 1e9 / maxRate);
        long nextCheckNs =
            NEXT_CHECK_NS.updateAndGet(
                previousNs -> Math.max(previousNs, nowNs - MAX_CATCH_UP_NS) + intervalNs);
        LockSupport.parkNanos(nextCheckNs - nowNs);
      }
      ByteBuffer value = ByteBuffer.wrap(record.value());
      output.collect(Tuple4.of(value.getLong(), value.getLong(), value.getInt(), value.getInt()));
    }

    @Override
    public TypeInformation<Tuple4<Long, Long, Integer, Integer>> getProducedType() {
      return Types.TUPLE(Types.LONG, Types.LONG, Types.INT, Types.INT);
    }
  }

  /**
   * Maintains count and sum(amount) over 5 min, 1 h, 24 h and 30 d with 30 buckets a window. The
   * state is a header followed by two longs for each non-empty bucket: (bucket index << 32 | count
   * << 2 | window index) and the sum.
   */
  static final class FeatureFunction
      extends RichMapFunction<Tuple4<Long, Long, Integer, Integer>, Tuple2<Long, byte[]>> {
    private static final long[] BUCKET_MS = {10_000, 120_000, 2_880_000, 86_400_000};
    private static final int WINDOW_COUNT = 4, BUCKET_COUNT = 30;
    private static final int LAST_TIME = 0, EVENT_COUNT = 1, USED_LENGTH = 2, HEADER_LENGTH = 3;
    private final long[] currentBuckets = new long[WINDOW_COUNT];
    private final long[] counts = new long[WINDOW_COUNT];
    private final long[] sums = new long[WINDOW_COUNT];
    private transient ValueState<long[]> cardState;

    @Override
    public void open(OpenContext context) {
      cardState =
          getRuntimeContext()
              .getState(
                  new ValueStateDescriptor<>(
                      "buckets", PrimitiveArrayTypeInfo.LONG_PRIMITIVE_ARRAY_TYPE_INFO));
    }

    @Override
    public Tuple2<Long, byte[]> map(Tuple4<Long, Long, Integer, Integer> event) throws Exception {
      long[] stored = cardState.value();
      long[] state = stored != null ? stored : new long[HEADER_LENGTH + 2 * WINDOW_COUNT];
      long timeMs = Math.max(state[LAST_TIME], event.f1);
      int amount = event.f2;
      for (int window = 0; window < WINDOW_COUNT; window++) {
        currentBuckets[window] = timeMs / BUCKET_MS[window];
        counts[window] = sums[window] = 0;
      }
      int length = HEADER_LENGTH, updatedWindows = 0;
      for (int index = HEADER_LENGTH; index < state[USED_LENGTH]; index += 2) {
        long entry = state[index], sum = state[index + 1];
        int window = (int) (entry & 3);
        long age = currentBuckets[window] - (entry >>> 32);
        if (age >= BUCKET_COUNT) continue;
        if (age == 0) {
          entry += 1 << 2;
          sum += amount;
          updatedWindows |= 1 << window;
        }
        counts[window] += (entry & 0xFFFFFFFFL) >>> 2;
        sums[window] += sum;
        state[length++] = entry;
        state[length++] = sum;
      }
      for (int window = 0; window < WINDOW_COUNT; window++) {
        if ((updatedWindows & 1 << window) != 0) continue;
        if (length == state.length) state = Arrays.copyOf(state, length + 2 * WINDOW_COUNT);
        state[length++] = currentBuckets[window] << 32 | 1 << 2 | window;
        state[length++] = amount;
        counts[window]++;
        sums[window] += amount;
      }
      state[LAST_TIME] = timeMs;
      state[EVENT_COUNT]++;
      state[USED_LENGTH] = length;
      // The heap backend returns the stored array, so only a new array needs update().
      if (state != stored) cardState.update(state);

      ByteBuffer value =
          ByteBuffer.allocate(66)
              .putLong(state[EVENT_COUNT])
              .putLong(timeMs)
              .putShort(event.f3.shortValue());
      for (int window = 0; window < WINDOW_COUNT; window++)
        value.putInt((int) counts[window]).putLong(sums[window]);
      PROCESSED_COUNT.increment();
      return Tuple2.of(event.f0, value.array());
    }
  }
}
