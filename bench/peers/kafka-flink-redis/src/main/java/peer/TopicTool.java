package peer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Creates, configures and preloads topics. */
public final class TopicTool {
  private static final String BOOTSTRAP = System.getProperty("bootstrap");
  private static final long HISTORY_MS = 30L * 24 * 3600 * 1000;
  private static final String FETCHERS = "num.replica.fetchers";
  // More than the preloaded events, which must not expire before the live job reads them.
  private static final long RETAINED_LIVE_BYTES = 720L << 20;
  private static final int CHUNK_SIZE = 10_000;

  public static void main(String[] arguments) throws Exception {
    switch (arguments[0]) {
      case "create" -> System.out.println(createTopics());
      case "preload" -> preloadTopic(arguments[1], Long.parseLong(arguments[2]));
      default -> throw new IllegalArgumentException("unknown command: " + arguments[0]);
    }
  }

  /** Creates the topics and returns the node id of the active controller. */
  private static int createTopics() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", BOOTSTRAP))) {
      for (int attempt = 0;
          attempt < 150 && admin.describeCluster().nodes().get().size() < 3;
          attempt++) {
        Thread.sleep(200);
      }
      // The size limits keep the replicas of "live" under about 5 GB.
      List<NewTopic> topics = new ArrayList<>();
      topics.add(
          new NewTopic("live", Workload.PARTITION_COUNT, (short) 3)
              .configs(
                  Map.of(
                      "min.insync.replicas",
                      "2",
                      "segment.bytes",
                      "16777216",
                      "retention.bytes",
                      Long.toString(RETAINED_LIVE_BYTES / Workload.PARTITION_COUNT),
                      "file.delete.delay.ms",
                      "1000")));
      if (Boolean.getBoolean("with_history")) {
        // Consumers read only from leaders, so one replica costs the same to replay and uses less
        // disk.
        for (String name : List.of("history-small", "history-large")) {
          topics.add(
              new NewTopic(name, Workload.PARTITION_COUNT, (short) 1)
                  .configs(Map.of("min.insync.replicas", "1")));
        }
      }
      admin.createTopics(topics).all().get();
      return admin.describeMetadataQuorum().quorumInfo().get().leaderId();
    }
  }

  /**
   * Sets flush.messages, and 4 replica fetchers if enabled (each fetcher thread fsyncs serially),
   * otherwise 1.
   */
  static void setFsync(boolean enabled) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", BOOTSTRAP))) {
      ConfigEntry entry =
          new ConfigEntry("flush.messages", Long.toString(enabled ? 1 : Long.MAX_VALUE));
      admin
          .incrementalAlterConfigs(
              Map.of(
                  new ConfigResource(ConfigResource.Type.TOPIC, "live"),
                  List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
          .all()
          .get();
      // Kafka allows a thread pool to at most double or halve in one step.
      ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, "0");
      String fetcherCount = enabled ? "4" : "1";
      if (admin
          .describeConfigs(List.of(broker))
          .all()
          .get()
          .get(broker)
          .get(FETCHERS)
          .value()
          .equals(fetcherCount)) return;
      for (String step : List.of("2", fetcherCount)) {
        admin
            .incrementalAlterConfigs(
                Map.of(
                    new ConfigResource(ConfigResource.Type.BROKER, ""),
                    List.of(
                        new AlterConfigOp(
                            new ConfigEntry(FETCHERS, step), AlterConfigOp.OpType.SET))))
            .all()
            .get();
        Thread.sleep(1500);
      }
    }
  }

  /**
   * Writes eventCount events spread over the last 30 days: one for every card, then Zipf samples.
   */
  private static void preloadTopic(String topic, long eventCount) throws Exception {
    Workload workload = new Workload();
    AtomicLong nextIndex = new AtomicLong();
    AtomicLong errorCount = new AtomicLong();
    long startMs = System.currentTimeMillis() - HISTORY_MS;
    List<Thread> threads = new ArrayList<>();
    for (int threadIndex = 0; threadIndex < 4; threadIndex++) {
      SplittableRandom random = new SplittableRandom(threadIndex);
      threads.add(
          new Thread(
              () -> {
                // One request in flight prevents sequence errors while new partitions elect
                // leaders.
                try (var producer =
                    new KafkaProducer<>(
                        Map.<String, Object>of(
                            "bootstrap.servers",
                            BOOTSTRAP,
                            "linger.ms",
                            100,
                            "batch.size",
                            65536,
                            "max.request.size",
                            8 << 20,
                            "send.buffer.bytes",
                            -1,
                            "max.in.flight.requests.per.connection",
                            1),
                        new ByteArraySerializer(),
                        new ByteArraySerializer())) {
                  for (long first; (first = nextIndex.getAndAdd(CHUNK_SIZE)) < eventCount; ) {
                    for (long index = first;
                        index < Math.min(eventCount, first + CHUNK_SIZE);
                        index++) {
                      long card = index < Workload.CARD_COUNT ? index : workload.sampleCard(random);
                      long timeMs = startMs + HISTORY_MS * index / eventCount;
                      producer.send(
                          Workload.createRecord(topic, card, timeMs, random),
                          (metadata, error) -> {
                            if (error != null) errorCount.incrementAndGet();
                          });
                    }
                  }
                }
              }));
    }
    threads.forEach(Thread::start);
    for (Thread thread : threads) thread.join();
    if (errorCount.get() > 0) {
      throw new IllegalStateException(
          "preload of topic=" + topic + " failed for " + errorCount + " events");
    }
  }
}
