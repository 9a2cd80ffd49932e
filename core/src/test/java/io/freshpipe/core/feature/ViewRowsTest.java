package io.freshpipe.core.feature;

import static io.freshpipe.core.feature.TestEvent.createLive;
import static io.freshpipe.core.feature.TestView.HOUR;
import static io.freshpipe.core.feature.TestView.MINUTE;
import static io.freshpipe.core.feature.TestView.NOW;
import static io.freshpipe.core.feature.TestView.createFeature;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.partition.LogTuning;
import io.freshpipe.core.partition.ResourceLimits;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ViewRowsTest {
  private final TestView view = new TestView(createFeature(FeatureFunction.SUM, "amount", HOUR));

  @AfterEach
  void closeView() {
    view.close();
  }

  @Test
  void manyKeysSurviveIndexGrowthCheckpointAndPartialExpiry() {
    int keyCount = 200_000;
    Set<Integer> hashes = new HashSet<>();
    List<TestEvent> events = new ArrayList<>();
    for (int i = 0; i < keyCount; i++) {
      byte[] key = ("card-" + i).getBytes(StandardCharsets.UTF_8);
      hashes.add(RowTable.hashKey(key, 0, key.length));
      events.add(createLive("card-" + i, i % 2 == 0 ? NOW : NOW + HOUR, i + 1));
    }
    assertThat(hashes.size()).as("some keys must have equal hashes").isLessThan(keyCount);
    view.applyEvents(NOW, events);
    assertThat(view.restoreFromCheckpoint()).allMatch(size -> size < 140_000);
    assertThat(view.rows.getRowCount()).isEqualTo(keyCount);

    long later = NOW + 90 * MINUTE;
    view.sweepAllRows(later);
    assertThat(view.rows.getRowCount()).isEqualTo(keyCount / 2);
    assertThat(IntStream.range(0, keyCount).mapToLong(i -> readSum("card-" + i, later)).toArray())
        .isEqualTo(IntStream.range(0, keyCount).mapToLong(i -> i % 2 * (i + 1L)).toArray());

    view.sweepAllRows(NOW + 3 * HOUR);
    assertThat(view.rows.getRowCount()).isZero();
    assertThat(view.memory.getUsedBytes()).isEqualTo(view.memory.getHeapBytes());
  }

  @Test
  void memoryStaysFlatUnderRepeatedGrowthAndDrop() {
    List<Long> reservedBytes = new ArrayList<>();
    for (int cycle = 0; cycle < 4; cycle++) {
      for (int round = 0; round < 30; round++) {
        long eventTime = NOW - round * 2L * MINUTE;
        view.applyEvents(
            NOW,
            IntStream.range(0, 3000).mapToObj(i -> createLive("k" + i, eventTime, i)).toList());
      }
      assertThat(readSum("k2999", NOW)).isEqualTo(30L * 2999);
      assertThat(view.memory.getUsedBytes()).isEqualTo(view.rows.getMemoryBytes());
      assertThat(view.memory.getReservedBytes()).isLessThan(2 * view.memory.getUsedBytes());
      reservedBytes.add(view.memory.getReservedBytes());
      view.rows.close();
      assertThat(view.memory.getUsedBytes()).isZero();
      view.rows = new ViewRows(view.program, view.memory);
    }
    assertThat(reservedBytes).containsOnly(reservedBytes.getFirst());
  }

  @Test
  void emptyAndSmallInstancesHoldAlmostNoMemory() {
    view.applyEvents(NOW);
    view.restoreFromCheckpoint();
    assertThat(view.rows.getEvictionTime()).isEqualTo(NOW);
    assertThat(view.memory.getReservedBytes()).isZero();
    view.applyEvents(NOW, createLive("a", NOW, 1), createLive("b", NOW, 1));
    assertThat(view.rows.getMemoryBytes()).isLessThan(256);
  }

  @Test
  void hotRowMovesToTheHeapAndBack() {
    Feature sum = new Feature("sum", 1, FeatureFunction.SUM, "amount", null, MINUTE, 1, 0);
    try (TestView hot = new TestView(sum)) {
      hot.applyEvents(
          NOW, IntStream.range(0, 50_000).mapToObj(i -> createLive("k", NOW + i, 1)).toList());
      hot.restoreFromCheckpoint();
      assertThat(hot.memory.getHeapBytes()).isGreaterThan(1 << 20);
      assertThat(hot.readFeatures("k", NOW + MINUTE + 1233)).containsExactly(50_000L - 1234);
      long later = NOW + MINUTE + 49_989;
      hot.sweepAllRows(later);
      assertThat(hot.memory.getUsedBytes()).isLessThan(256);
      assertThat(hot.readFeatures("k", later)).containsExactly(10L);
    }
  }

  @Test
  void manyLargeRowsStayWithinTheHeapLimit() {
    Feature distinct = createFeature(FeatureFunction.COUNT_DISTINCT, "amount", HOUR);
    Feature count = new Feature("count", 1, FeatureFunction.COUNT, null, null, MINUTE, 1, 0);
    ViewProgram program = TestView.compileView(List.of(distinct, count), List.of());
    try (TestView limited = new TestView(program, 1 << 20);
        TestView unlimited = new TestView(program)) {
      for (int key = 0; key < 100; key++) {
        String name = "merchant-" + key;
        List<TestEvent> events =
            IntStream.range(0, 4200 + key).mapToObj(i -> createLive(name, NOW + i, i)).toList();
        limited.applyEvents(NOW, events);
        unlimited.applyEvents(NOW, events);
      }
      assertThat(unlimited.memory.getHeapBytes()).isGreaterThan(4 << 20);
      assertThat(limited.memory.getHeapFraction()).isBetween(0.5, 0.85);
      limited.restoreFromCheckpoint();
      limited.sweepAllRows(NOW);
      assertThat(limited.memory.getHeapFraction()).isLessThan(0.85);
      for (int key = 0; key < 100; key++) {
        assertThat(limited.readFeatures("merchant-" + key, NOW))
            .isEqualTo(unlimited.readFeatures("merchant-" + key, NOW));
      }
    }
  }

  @Test
  void aFullHeapShareCountsAsFullRowMemory() {
    try (RowMemory memory = new RowMemory(1000)) {
      ResourceLimits limits =
          new ResourceLimits(1L << 30, 5000, LogTuning.DEFAULT, memory, null, null);
      memory.addHeapBytes(800);
      assertThat(limits.isUnderRowMemoryPressure()).isFalse();
      memory.addHeapBytes(100);
      assertThat(limits.isUnderRowMemoryPressure()).isTrue();
      assertThat(limits.isRowMemoryFull()).isFalse();
      memory.addHeapBytes(101);
      assertThat(limits.isRowMemoryFull()).isTrue();
    }
  }

  @Test
  void keysAndValuesMayBeEmptyOrLargerThanAPage() {
    String longText = "x".repeat(200_000);
    try (TestView large = new TestView(createFeature(FeatureFunction.LAST, "merchant", HOUR))) {
      large.applyEvents(
          NOW, createLive(longText, NOW, null, ""), createLive("", NOW, null, longText));
      large.restoreFromCheckpoint();
      assertThat(large.readFeatures(longText, NOW)).containsExactly("");
      assertThat(large.readFeatures("", NOW)).containsExactly(longText);
    }
  }

  @Test
  void invalidUseThrowsInsteadOfGivingAWrongAnswer() {
    view.applyEvents(NOW, createLive("k", NOW, 1));
    assertThatThrownBy(() -> readSum("k", NOW - 1)).hasMessageContaining("eviction time");
    CheckpointCursor cursor = view.rows.createCheckpointCursor();
    view.applyEvents(NOW, createLive("k", NOW, 1));
    assertThatThrownBy(() -> cursor.writeChunk(new ByteWriter())).hasMessageContaining("changed");
    assertThatThrownBy(() -> view.rows.readCheckpointChunk(new ByteReader(new byte[] {99})))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("version 99");
    view.rows.close();
    assertThatThrownBy(() -> readSum("k", NOW)).hasMessageContaining("closed");
  }

  private long readSum(String key, long evaluatedAt) {
    return (Long) view.readFeatures(key, evaluatedAt).getFirst();
  }
}
