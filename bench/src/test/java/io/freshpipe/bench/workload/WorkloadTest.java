package io.freshpipe.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.freshpipe.bench.run.BenchRun;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final long NOW = 1_800_000_000_000L;

  private static Workload loadKestrel(int nodeCount, int generatorIndex, int generatorCount)
      throws IOException {
    return new Workload(
        WorkloadFile.loadBundled("kestrel.yaml"),
        new Scale(nodeCount, 1, generatorIndex, generatorCount, "", 8192, 1));
  }

  @Test
  void bundledWorkloadsAreValidAndHaveTheStatedFeatureCounts() throws IOException {
    Map<String, List<Integer>> expected =
        Map.of(
            "kestrel.yaml",
            List.of(20, 8, 6),
            "hot-key.yaml",
            List.of(6),
            "wide.yaml",
            List.of(100, 60, 40),
            "declared-sources.yaml",
            List.of(3, 2),
            "lookups.yaml",
            List.of(8, 2, 5),
            "card-only.yaml",
            List.of(10));
    for (Map.Entry<String, List<Integer>> entry : expected.entrySet()) {
      WorkloadFile file = WorkloadFile.loadBundled(entry.getKey());
      BenchRun.validateWorkload(file);
      assertThat(file.pipeline().views().values())
          .map(view -> view.features().size())
          .isEqualTo(entry.getValue());
    }
  }

  @Test
  void kestrelTrafficHasTheStatedMix() throws IOException {
    EventGenerator generator = new EventGenerator(loadKestrel(3, 0, 1), "test");
    List<GeneratedEvent> events =
        IntStream.range(0, 200_000).mapToObj(i -> generator.createLiveEvent(NOW, i / 9)).toList();
    List<GeneratedEvent> payments =
        events.stream().filter(e -> e.stream().name().equals("payments")).toList();

    assertThat(payments.size()).isCloseTo(100_000, withinPercentage(2));
    assertThat(events.stream().filter(e -> e.stream().name().equals("device_events")).count())
        .isCloseTo(80_000, withinPercentage(2));
    assertThat(payments.stream().filter(e -> "m-0".equals(e.values()[2])).count())
        .isCloseTo(8000, withinPercentage(5));
    assertThat(events.stream().filter(e -> e.eventTime() < NOW).count())
        .isCloseTo(2000, withinPercentage(10));
    assertThat(events.stream().map(GeneratedEvent::eventId).distinct().count())
        .isEqualTo(events.size());
  }

  @Test
  void generatorsOwnDisjointKeysAndTogetherReachTheRates() throws IOException {
    double eventRate = 0;
    double decisionRate = 0;
    double hotKeyRate = 0;
    Set<String> keys = new HashSet<>();
    for (int index = 0; index < 20; index++) {
      Workload workload = loadKestrel(200, index, 20);
      eventRate += workload.getEventRate();
      decisionRate += workload.getDecisionRate();
      hotKeyRate += workload.getHotKeyRate();
      IntStream.range(0, 100)
          .forEach(key -> keys.add(workload.getKeySpaces().getFirst().formatKey(key)));
    }
    assertThat(eventRate).isCloseTo(600_000, withinPercentage(1e-6));
    assertThat(decisionRate).isCloseTo(120_000, withinPercentage(1e-6));
    assertThat(hotKeyRate).isEqualTo(12_000);
    assertThat(keys).hasSize(2000);
  }

  @Test
  void everyGeneratorsDecisionsReadTheHotKey() throws IOException {
    for (int index : List.of(0, 7)) {
      Workload workload = loadKestrel(100, index, 20);
      KeySpace merchants = workload.getKeySpace("merchant");
      EventGenerator generator = new EventGenerator(workload, "decisions");
      long hotCount =
          IntStream.range(0, 50_000)
              .map(millis -> generator.sampleDecisionKeys(millis)[merchants.getId()])
              .filter(key -> merchants.formatKey(key).equals("m-0"))
              .count();
      assertThat(hotCount).isCloseTo(4000, withinPercentage(5));
    }
  }

  @Test
  void zipfSliceMatchesTheExactDistribution() {
    ZipfSlice slice = new ZipfSlice(100_000, 2, 3, 0.9);
    SplittableRandom random = new SplittableRandom(1);
    int[] samples = IntStream.range(0, 300_000).map(_ -> slice.sampleIndex(random)).toArray();
    assertThat(slice.getTotalWeight()).isCloseTo(sumWeights(100_000), withinPercentage(1e-4));
    for (int limit : List.of(1, 100, 5000, 50_000)) {
      assertThat((double) Arrays.stream(samples).filter(index -> index < limit).count())
          .isCloseTo(samples.length * sumWeights(limit) / sumWeights(100_000), withinPercentage(2));
    }
  }

  private static double sumWeights(int count) {
    return IntStream.range(0, count).mapToDouble(index -> Math.pow(2 + 3.0 * index, -0.9)).sum();
  }

  @Test
  void namesAnUnknownProperty() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WorkloadFile.parse("load: {event_rate: 1}"))
        .withMessageContaining("event_rate");
  }
}
