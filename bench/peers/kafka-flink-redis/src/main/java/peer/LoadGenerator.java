package peer;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;

/**
 * Open-loop load for one phase. Every latency starts at the scheduled time of the operation. Prints
 * "started" when the schedule begins and one JSON line at the end.
 */
public final class LoadGenerator {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final long DRAIN_TIMEOUT_NS = 15 * SECOND_NS;
  private static final long CLIENT_WARMUP_NS = 3 * SECOND_NS;
  private static final int PROBE_RATE = 500, PROBE_KEY_COUNT = 600, READERS_PER_SHARD = 2;

  /**
   * One event for a probe key; it is visible when the event count in Redis reaches expectedCount.
   */
  private static final class Probe {
    long card, expectedCount, scheduledNs;
    volatile long acknowledgedNs;
  }

  private final Workload workload = new Workload();
  private final int rate = Integer.getInteger("rate");
  private final int[] redisPorts =
      splitProperty("redis_ports").stream().mapToInt(Integer::parseInt).toArray();
  private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
  private final List<Queue<Probe>> probesByShard = new ArrayList<>();
  private final Histogram acknowledgmentLatency = createHistogram(),
      readLatency = createHistogram(),
      sendFreshness = createHistogram(),
      acknowledgmentFreshness = createHistogram(),
      warmupFreshness = createHistogram(),
      schedulingDelay = createHistogram();
  private final LongAdder acknowledgedCount = new LongAdder(),
      errorCount = new LongAdder(),
      readMissCount = new LongAdder(),
      invisibleProbeCount = new LongAdder();
  // Each partition has one producer, so each element has one writer thread.
  private final long[] lastAcknowledgmentNs = new long[Workload.PARTITION_COUNT];
  private final long[] longestGapNs = new long[Workload.PARTITION_COUNT];
  private long startNs, windowStartNs, windowEndNs;
  private volatile boolean sendingFinished;

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    System.out.println(new ObjectMapper().writeValueAsString(new LoadGenerator().runPhase()));
  }

  private Map<String, Object> runPhase() throws Exception {
    TopicTool.setFsync(Integer.getInteger("fsync") == 1);
    Map<String, Object> settings =
        new HashMap<>(
            Map.of(
                "bootstrap.servers",
                System.getProperty("bootstrap"),
                "acks",
                "all",
                "enable.idempotence",
                true,
                "batch.size",
                131072,
                "buffer.memory",
                512L << 20,
                "max.request.size",
                8 << 20,
                "send.buffer.bytes",
                -1,
                "max.block.ms",
                10_000));
    System.getProperties()
        .forEach(
            (key, value) -> {
              if (key.toString().startsWith("producer."))
                settings.put(key.toString().substring("producer.".length()), value);
            });
    for (int index = 0; index < Integer.getInteger("producer_count"); index++) {
      producers.add(
          new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()));
      producers.get(index).partitionsFor("live");
    }
    startNs = System.nanoTime();
    windowStartNs = startNs + Integer.getInteger("warmup_s") * SECOND_NS;
    windowEndNs = windowStartNs + Integer.getInteger("duration_s") * SECOND_NS;
    System.out.println("started");

    List<Thread> threads = new ArrayList<>(List.of(new Thread(this::sendEvents)));
    for (int index = 0; index < redisPorts.length; index++) {
      int shard = index;
      probesByShard.add(new ConcurrentLinkedQueue<>());
      threads.add(new Thread(() -> pollProbes(shard)));
      for (int reader = 0; reader < READERS_PER_SHARD; reader++)
        threads.add(new Thread(() -> readFeatures(shard)));
    }
    threads.forEach(Thread::start);
    sleepUntil(windowStartNs);
    Map<String, Double> before = sampleCounters();
    sleepUntil(windowEndNs);
    Map<String, Double> after = sampleCounters();
    for (Thread thread : threads) thread.join();
    for (var producer : producers) producer.close(Duration.ofNanos(DRAIN_TIMEOUT_NS));

    Map<String, Object> result = new LinkedHashMap<>();
    double elapsedSeconds = (windowEndNs - windowStartNs) / 1e9;
    after.forEach(
        (name, value) ->
            result.put(
                name + "_per_s",
                Math.round((value - before.get(name)) / elapsedSeconds * 1000) / 1000.0));
    result.put("send_errors", errorCount.sum());
    result.put("ack_ms", summarizeHistogram(acknowledgmentLatency));
    result.put("generator_delay_ms", summarizeHistogram(schedulingDelay));
    result.put("longest_ack_gap_ms", Arrays.stream(longestGapNs).max().orElseThrow() / 1_000_000);
    result.put(
        "median_partition_ack_gap_ms",
        Arrays.stream(longestGapNs).sorted().toArray()[Workload.PARTITION_COUNT / 2] / 1_000_000);
    result.put(
        "partitions_stalled_over_2s",
        Arrays.stream(longestGapNs).filter(gap -> gap > 2 * SECOND_NS).count());
    if (redisPorts.length > 0) {
      result.put("freshness_from_send_ms", summarizeHistogram(sendFreshness));
      result.put("freshness_from_ack_ms", summarizeHistogram(acknowledgmentFreshness));
      result.put("warmup_freshness_from_send_ms", summarizeHistogram(warmupFreshness));
      result.put("read_ms", summarizeHistogram(readLatency));
      result.put("read_misses", readMissCount.sum());
      result.put("invisible_probes", invisibleProbeCount.sum());
      result.put("replay_total_at_window_end", after.get("replay_events").longValue());
    }
    return result;
  }

  private void sendEvents() {
    SplittableRandom random = new SplittableRandom();
    long[] probeCards = createProbeCards();
    long probeCount = 0;
    for (long index = 0, scheduledNs;
        (scheduledNs = startNs + index * SECOND_NS / rate) < windowEndNs;
        index++) {
      sleepUntil(scheduledNs);
      if (System.nanoTime() > windowEndNs + DRAIN_TIMEOUT_NS) {
        errorCount.add((windowEndNs - scheduledNs) * rate / SECOND_NS);
        break;
      }
      if (index % 16 == 0)
        recordLatency(schedulingDelay, scheduledNs, System.nanoTime() - scheduledNs);
      Probe probe = null;
      if (redisPorts.length > 0 && index % (rate / PROBE_RATE) == 0) {
        probe = new Probe();
        probe.card = probeCards[(int) (probeCount % PROBE_KEY_COUNT)];
        probe.expectedCount = probeCount++ / PROBE_KEY_COUNT + 1;
        probe.scheduledNs = scheduledNs;
        probesByShard.get(Workload.getShard(probe.card, redisPorts.length)).add(probe);
      }
      sendEvent(
          probe != null ? probe.card : workload.sampleCard(random), scheduledNs, probe, random);
    }
    sendingFinished = true;
  }

  private void sendEvent(long card, long scheduledNs, Probe probe, SplittableRandom random) {
    int partition = Workload.getPartition(card);
    var record = Workload.createRecord("live", card, System.currentTimeMillis(), random);
    producers
        .get(partition * producers.size() / Workload.PARTITION_COUNT)
        .send(
            record,
            (metadata, error) -> {
              if (error != null) {
                errorCount.increment();
                return;
              }
              long nowNs = System.nanoTime();
              if (probe != null) probe.acknowledgedNs = nowNs;
              acknowledgedCount.increment();
              recordLatency(acknowledgmentLatency, scheduledNs, nowNs - scheduledNs);
              long gapNs = nowNs - Math.max(windowStartNs, lastAcknowledgmentNs[partition]);
              longestGapNs[partition] = Math.max(longestGapNs[partition], gapNs);
              lastAcknowledgmentNs[partition] = nowNs;
            });
  }

  /** Returns card numbers unused by earlier phases, equally many in each partition. */
  private static long[] createProbeCards() {
    long[] cards = new long[PROBE_KEY_COUNT];
    long card = System.currentTimeMillis() * 1000;
    for (int index = 0; index < cards.length; index++) {
      do card++;
      while (Workload.getPartition(card) != index % Workload.PARTITION_COUNT);
      cards[index] = card;
    }
    return cards;
  }

  /**
   * Polls outstanding probes every 1 ms, or less often above 50 probes, to limit the load on Redis.
   */
  private void pollProbes(int shard) {
    List<Probe> outstanding = new ArrayList<>();
    Queue<Probe> submitted = probesByShard.get(shard);
    try (Jedis redis = new Jedis(Workload.HOST, redisPorts[shard], 30_000)) {
      while (System.nanoTime() < windowEndNs + DRAIN_TIMEOUT_NS) {
        boolean finished = sendingFinished;
        for (Probe probe; (probe = submitted.poll()) != null; ) outstanding.add(probe);
        if (finished && outstanding.isEmpty()) return;
        if (!outstanding.isEmpty()) {
          List<byte[]> values =
              redis.mget(
                  outstanding.stream()
                      .map(probe -> Workload.encodeRedisKey("live:", probe.card))
                      .toArray(byte[][]::new));
          long nowNs = System.nanoTime();
          List<Probe> remaining = new ArrayList<>();
          for (int index = 0; index < values.size(); index++) {
            Probe probe = outstanding.get(index);
            byte[] value = values.get(index);
            if (value != null && ByteBuffer.wrap(value).getLong() >= probe.expectedCount)
              recordFreshness(probe, nowNs);
            else remaining.add(probe);
          }
          outstanding = remaining;
        }
        LockSupport.parkNanos(Math.max(1_000_000, outstanding.size() * 20_000L));
      }
    }
    // Probes that timed out are recorded with their age so far, which is a lower bound.
    invisibleProbeCount.add(outstanding.size());
    outstanding.forEach(probe -> recordFreshness(probe, System.nanoTime()));
  }

  private void recordFreshness(Probe probe, long visibleNs) {
    long acknowledgedNs = probe.acknowledgedNs;
    recordLatency(sendFreshness, probe.scheduledNs, visibleNs - probe.scheduledNs);
    recordLatency(
        acknowledgmentFreshness,
        probe.scheduledNs,
        acknowledgedNs == 0 ? 0 : visibleNs - acknowledgedNs);
    if (probe.scheduledNs >= startNs + CLIENT_WARMUP_NS && probe.scheduledNs < windowStartNs) {
      warmupFreshness.recordValue((visibleNs - probe.scheduledNs) / 1000);
    }
  }

  /** Sends this thread's share of rate/5 GETs a second; overdue GETs are pipelined. */
  private void readFeatures(int shard) {
    SplittableRandom random = new SplittableRandom();
    double intervalNs = 5e9 * redisPorts.length * READERS_PER_SHARD / rate;
    try (Jedis redis = new Jedis(Workload.HOST, redisPorts[shard], 30_000)) {
      long firstNs = startNs + (long) random.nextDouble(intervalNs);
      for (long index = 0; System.nanoTime() < windowEndNs; ) {
        sleepUntil(firstNs + (long) (index * intervalNs));
        long dueCount =
            Math.max(1, (long) ((System.nanoTime() - firstNs) / intervalNs) + 1 - index);
        List<Response<byte[]>> responses = new ArrayList<>();
        try (Pipeline pipeline = redis.pipelined()) {
          while (responses.size() < dueCount) {
            long card = workload.sampleCard(random);
            if (Workload.getShard(card, redisPorts.length) == shard) {
              responses.add(pipeline.get(Workload.encodeRedisKey("live:", card)));
            }
          }
        }
        long nowNs = System.nanoTime();
        for (Response<byte[]> response : responses) {
          long scheduledNs = firstNs + (long) (index++ * intervalNs);
          recordLatency(readLatency, scheduledNs, nowNs - scheduledNs);
          if (response.get() == null) readMissCount.increment();
        }
      }
    }
  }

  private Map<String, Double> sampleCounters() throws IOException {
    Map<String, Double> counters = new LinkedHashMap<>();
    counters.put("acknowledged", acknowledgedCount.doubleValue());
    // The run script appends a "role pid" line when it starts a server.
    for (String line : Files.readAllLines(Path.of(System.getProperty("pid_file")))) {
      String[] roleAndPid = line.split(" ");
      String stat = Files.readString(Path.of("/proc", roleAndPid[1], "stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
      counters.merge(
          roleAndPid[0] + "_cpu_s",
          (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) / 100.0,
          Double::sum);
    }
    for (String path : splitProperty("flush_counter_files")) {
      counters.merge("log_flushes", (double) CounterFile.readCounter(path), Double::sum);
    }
    counters.put(
        "replay_events",
        (double) CounterFile.readCounter(System.getProperty("replay_counter_file")));
    String[] machineTicks = Files.readAllLines(Path.of("/proc/stat")).get(0).split("\\s+");
    counters.put("machine_steal_s", Long.parseLong(machineTicks[8]) / 100.0);
    counters.put(
        "machine_idle_s",
        (Long.parseLong(machineTicks[4]) + Long.parseLong(machineTicks[5])) / 100.0);
    for (String line : Files.readAllLines(Path.of("/proc/diskstats"))) {
      String[] fields = line.trim().split("\\s+");
      if (fields.length > 18)
        counters.merge("machine_device_flushes", Double.parseDouble(fields[18]), Double::sum);
    }
    return counters;
  }

  private void recordLatency(Histogram histogram, long scheduledNs, long latencyNs) {
    if (scheduledNs >= windowStartNs && scheduledNs < windowEndNs)
      histogram.recordValue(Math.max(0, latencyNs / 1000));
  }

  private static Map<String, Object> summarizeHistogram(Histogram histogram) {
    Map<String, Object> summary = new LinkedHashMap<>();
    summary.put("p50", histogram.getValueAtPercentile(50) / 1000.0);
    summary.put("p99", histogram.getValueAtPercentile(99) / 1000.0);
    summary.put("p999", histogram.getValueAtPercentile(99.9) / 1000.0);
    summary.put("max", histogram.getMaxValue() / 1000.0);
    summary.put("count", histogram.getTotalCount());
    return summary;
  }

  private static Histogram createHistogram() {
    return new ConcurrentHistogram(600_000_000L, 3);
  }

  private static List<String> splitProperty(String name) {
    return Arrays.stream(System.getProperty(name, "").split(","))
        .filter(item -> !item.isEmpty())
        .toList();
  }

  private static void sleepUntil(long deadlineNs) {
    for (long remainingNs; (remainingNs = deadlineNs - System.nanoTime()) > 0; )
      LockSupport.parkNanos(remainingNs);
  }
}
