package io.freshpipe.cli.extreme;

import static io.freshpipe.cli.extreme.InputSender.encodeJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.LocalNode;
import io.freshpipe.cli.cluster.RuntimeOptions;
import io.freshpipe.cli.extreme.InputSender.Answer;
import io.freshpipe.cli.extreme.PipelineGenerator.StreamKind;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Sends seeded legal extremes and malformed text through every interface, to node processes with
 * small heaps. No node may exit, and every acknowledged event must survive a restart.
 *
 * <p>A seed determines the input, but not its timing. An odd seed has index nodes. The properties
 * {@code extreme.first_seed}, {@code extreme.seed_count}, {@code extreme.round_count}, {@code
 * extreme.thread_count}, {@code extreme.size_divisor} and {@code extreme.heap} select other runs.
 */
final class ExtremeInputTest {
  private static final int PARTITION_COUNT = 2;
  // With 1, requests reach their limits, and a seed takes minutes on two cores.
  private static final int SIZE_DIVISOR = Integer.getInteger("extreme.size_divisor", 50);
  private static final int WIDE_FEATURE_COUNT = Math.max(100, 1024 / SIZE_DIVISOR);
  private static final int VIEW_COUNT = Math.max(16, 100 / SIZE_DIVISOR);
  private static final int MIN_SEGMENT_COUNT = 100;
  private static final List<Writer> WRITERS =
      List.of(
          InputSender::writeWithHttp,
          InputSender::writeWithKafka,
          InputSender::writeWithJavaClient,
          InputSender::writeWithBackfill);

  private interface Writer {
    void writeBatch(InputSender sender, EventBatch batch) throws Exception;
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService executor =
      Executors.newFixedThreadPool(Integer.getInteger("extreme.thread_count", 4));
  private final ExpectedCounts expected = new ExpectedCounts();
  private SplittableRandom random;
  private LocalCluster cluster;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("extreme.first_seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("extreme.seed_count", 2));
  }

  @AfterEach
  void stopCluster() throws IOException {
    executor.shutdownNow();
    http.shutdownNow();
    cluster.killAllNodes();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  @Timeout(600)
  void noInputEndsANodeOrLosesAnAcknowledgedEvent(long seed) throws Exception {
    random = new SplittableRandom(seed);
    startCluster(seed % 2 == 0 ? 0 : 2);
    PipelineGenerator pipelines = new PipelineGenerator(new ValueGenerator(random.split()));
    postUntilOk("/v1/pipeline", PipelineGenerator.createStreams());
    postUntilOk("/v1/pipeline", PipelineGenerator.createCountView("live_counts"));
    writeSegments();
    postUntilOk("/v1/pipeline", pipelines.createViews("TEXT", StreamKind.TEXT, VIEW_COUNT, 2));
    postUntilOk(
        "/v1/pipeline", pipelines.createViews("WIDE", StreamKind.WIDE, 1, WIDE_FEATURE_COUNT));
    postUntilOk("/v1/pipeline", pipelines.createViews("DENSE", StreamKind.DENSE, 1, 3));

    List<Future<?>> operations = new ArrayList<>();
    for (int round = 0; round < Integer.getInteger("extreme.round_count", 1); round++) {
      createOperations("r" + round).forEach(each -> operations.add(executor.submit(each)));
    }
    while (!operations.stream().allMatch(Future::isDone)) {
      assertNodesRun();
      Thread.sleep(200);
    }
    assertNodesRun();
    for (Future<?> operation : operations) {
      operation.get();
    }
    writeUntilAcknowledged();

    // The restart interrupts these replays.
    postUntilOk(
        "/v1/pipeline", pipelines.createViews("replayed", StreamKind.TEXT, VIEW_COUNT / 4, 2));
    postUntilOk("/v1/pipeline?rebuild=true", PipelineGenerator.createCountView("replayed_counts"));
    assertNodesRun();
    cluster.killAllNodes();
    cluster.startAllNodes();

    assertCounts("live_counts");
    assertCounts("replayed_counts");
    assertNodesRun();
  }

  private void startCluster(int indexNodeCount) throws IOException {
    cluster =
        LocalCluster.createCluster(
            directory.resolve("cluster"),
            ClusterOptions.createDefault(
                    3, PARTITION_COUNT, LocalCluster.findFreeBasePort(3 + indexNodeCount))
                .withAddedIndexNodes(indexNodeCount)
                .withRuntime(new RuntimeOptions(false, null, null, 256L << 20, null)));
    cluster.setExtraJvmOptions(
        "-Xmx" + System.getProperty("extreme.heap", "384m"),
        "-Xms" + System.getProperty("extreme.heap", "384m"),
        "-XX:-AlwaysPreTouch",
        "-XX:ActiveProcessorCount=2",
        "-XX:TieredStopAtLevel=1",
        "-Dfreshpipe.seal.age_nanos=" + Duration.ofMillis(100).toNanos());
    cluster.startAllNodes();
  }

  /**
   * Returns a write for each pair of a stream and an interface, applies, and one write of the
   * maximum size, in random order.
   */
  private List<Callable<?>> createOperations(String roundName) throws IOException {
    List<Callable<?>> operations = new ArrayList<>();
    for (StreamKind stream : StreamKind.values()) {
      for (Writer writer : WRITERS) {
        InputSender sender = createSender();
        String name = roundName + "w" + operations.size();
        operations.add(() -> writeAndRead(sender, writer, stream, name));
      }
      InputSender sender = createSender();
      operations.add(() -> applyViews(sender, stream, roundName + stream));
    }
    InputSender sender = createSender();
    operations.add(
        () -> {
          StreamKind stream = sender.values().selectElement(List.of(StreamKind.values()));
          sender.writeWithHttp(
              EventBatch.createBatch(
                  sender.values(), roundName + "max", stream, stream.maxEventCount));
          return null;
        });
    Collections.shuffle(operations, random);
    return operations;
  }

  private Answer writeAndRead(InputSender sender, Writer writer, StreamKind stream, String name)
      throws Exception {
    ValueGenerator values = sender.values();
    EventBatch batch =
        EventBatch.createBatch(
            values, name, stream, values.nextSize(stream.maxEventCount / SIZE_DIVISOR));
    writer.writeBatch(sender, batch);
    Map<String, Object> read =
        Map.of("view", stream + "0", "key", batch.validEvents().getFirst().get("card"));
    return sender.sendPost(
        "/v1/context",
        encodeJson(
            Map.of("reads", Collections.nCopies(values.nextSize(1000 / SIZE_DIVISOR), read))));
  }

  private Answer applyViews(InputSender sender, StreamKind stream, String name) throws Exception {
    ValueGenerator values = sender.values();
    PipelineGenerator pipelines = new PipelineGenerator(values);
    for (int i = 0; i < 3; i++) {
      byte[] file = encodeJson(pipelines.createExpressionView(name + "expression" + i));
      sender.sendPost("/v1/pipeline", values.mutateBytes(file));
      sender.sendPost("/v1/pipeline", file);
    }
    int featureCount = values.nextSize(stream == StreamKind.WIDE ? 1024 / SIZE_DIVISOR : 4);
    return sender.sendPost(
        "/v1/pipeline", encodeJson(pipelines.createViews(name, stream, 1, featureCount)));
  }

  /** Writes small events of each stream until a node has {@link #MIN_SEGMENT_COUNT} segments. */
  private void writeSegments() throws Exception {
    InputSender sender = createSender();
    for (int index = 0; countSegments() < MIN_SEGMENT_COUNT; index++) {
      assertNodesRun();
      for (StreamKind stream : StreamKind.values()) {
        Map<String, Object> event =
            Map.of(
                "event_id",
                index,
                "event_time",
                System.currentTimeMillis(),
                "card",
                stream + "-" + index % 20,
                "note",
                sender.values().createText(100),
                "f1018",
                1);
        sender.writeWithHttp(new EventBatch(stream.name(), List.of(event), List.of()));
      }
      Thread.sleep(20);
    }
  }

  /** Under load, a write may time out. This gives each interface an acknowledged event. */
  private void writeUntilAcknowledged() throws Exception {
    InputSender sender = createSender();
    for (int index = 0; expected.acknowledgedCountsByInterface.size() < WRITERS.size(); index++) {
      assertNodesRun();
      WRITERS
          .get(index % WRITERS.size())
          .writeBatch(
              sender, EventBatch.createBatch(sender.values(), "last" + index, StreamKind.DENSE, 1));
    }
  }

  private long countSegments() throws IOException {
    return countSegments(Path.of(cluster.getNode(1).dataDir()).toFile());
  }

  /** Unlike {@link Files#walk}, this tolerates files that the node deletes meanwhile. */
  private static long countSegments(File file) {
    File[] children = file.listFiles();
    if (children == null) {
      return file.getName().endsWith(".segment") ? 1 : 0;
    }
    return Stream.of(children).mapToLong(ExtremeInputTest::countSegments).sum();
  }

  private void assertCounts(String view) throws Exception {
    for (List<String> cards :
        expected.rangesByCard.keySet().stream().gather(Gatherers.windowFixed(200)).toList()) {
      List<?> reads = cards.stream().map(card -> Map.of("view", view, "key", card)).toList();
      JsonNode results = postUntilOk("/v1/context", Map.of("reads", reads)).path("results");
      for (int i = 0; i < cards.size(); i++) {
        ExpectedCounts.Range range = expected.rangesByCard.get(cards.get(i));
        assertThat(results.get(i).get("features").valueStream().mapToLong(JsonNode::asLong).sum())
            .as("the events of card %s in view %s", cards.get(i), view)
            .isBetween(range.minCount(), range.maxCount());
      }
    }
  }

  /** Resends a request after status 503 or a connection error, and asserts status 200. */
  private JsonNode postUntilOk(String path, Object body) throws IOException {
    InputSender sender = createSender();
    Answer answer =
        await()
            .atMost(Duration.ofMinutes(3))
            .pollInSameThread()
            .until(
                () -> {
                  assertNodesRun();
                  return sender.sendPost(path, encodeJson(body));
                },
                each -> each.status() != 503 && each.status() != 0);
    assertThat(answer.status()).as("POST %s: %s", path, answer).isEqualTo(200);
    return answer.json();
  }

  private InputSender createSender() throws IOException {
    ValueGenerator values = new ValueGenerator(random.split());
    return new InputSender(
        values.selectElement(cluster.getNodes()), http, directory, values, expected);
  }

  /** A lack of direct memory does not end a process, so this also searches the logs. */
  private void assertNodesRun() throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      boolean isRunning = cluster.findProcess(node.id()).isPresent();
      String log = new String(Files.readAllBytes(Path.of(node.logFile())), UTF_8);
      assertThat(isRunning && !log.contains("MemoryError"))
          .withFailMessage(
              "node %d exited or ran out of memory; %s ends with:%n%s",
              node.id(), node.logFile(), log.substring(Math.max(0, log.length() - 4000)))
          .isTrue();
    }
  }
}
