package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.freshpipe.core.serving.view.SegmentReplay;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.math.BigInteger;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares every function with DuckDB, for the live fold and for the replay fold. */
class DuckDbComparisonTest {
  private static final int PHASE_COUNT = 3;
  private static final int EVENTS_PER_PHASE = 4000;
  private static final int KEY_COUNT = 40;
  private static final String[] ALL_VALUES = {
    "amount", "score", "merchant", "approved", "merchant || 'y'"
  };
  private static final String[] CONDITIONS = {null, null, "approved", "amount > 500"};
  // Pairs of window and resolution. Some share a resolution, and some need rollups.
  private static final long[][] WINDOWS = {
    {5 * MINUTE, 10_000}, {HOUR, 2 * MINUTE}, {7 * MINUTE, 2 * MINUTE}, {20 * MINUTE, 1}, {HOUR, 7}
  };
  private static final String RANK_ORDER = "event_time %1$s, live %1$s, log_offset %1$s";

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void liveAndReplayedRowsEqualSqlAggregates(int seed) throws SQLException, IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<Feature> features = generateFeatures(random);
    ViewProgram program = TestView.compileView(features, List.of());
    try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = database.createStatement();
        TestView live = new TestView(program);
        TestView replayed = new TestView(program)) {
      statement.execute(
          "SET threads = 1; CREATE TABLE events (stream_id INTEGER, row_key VARCHAR, event_time"
              + " BIGINT, live BOOLEAN, log_offset BIGINT, amount BIGINT, merchant VARCHAR, score"
              + " DOUBLE, approved BOOLEAN)");
      SegmentReplay segments = new SegmentReplay();
      long time = NOW;
      for (int phase = 0; phase < PHASE_COUNT; phase++) {
        List<TestEvent> events = new ArrayList<>();
        time = applyLiveEvents(live, random, time, seed % 3 == 0, events);
        insertEvents(database, events, (long) phase * EVENTS_PER_PHASE);
        long afterOffset = (long) phase * EVENTS_PER_PHASE;
        sealEvents(segments, random, events, afterOffset, time);
        // The split falls inside a segment, so that both folds read a part of it.
        long splitOffset = afterOffset + random.nextInt(EVENTS_PER_PHASE / 4);
        long evictionTime = phase == 0 ? Long.MIN_VALUE : time;
        segments.foldOffsets(program, replayed.rows, afterOffset, splitOffset, evictionTime);
        segments.foldOffsets(
            program, replayed.rows, splitOffset, afterOffset + EVENTS_PER_PHASE, evictionTime);
        replayed.rows.restartFromDisk();
        for (long delay : new long[] {0, random.nextLong(20 * MINUTE), 58 * MINUTE}) {
          compareWithDatabase(statement, features, live, replayed, time + delay);
        }
      }
    }
  }

  /** Seals segments of one record up to several blocks. */
  private static void sealEvents(
      SegmentReplay segments,
      SplittableRandom random,
      List<TestEvent> events,
      long afterOffset,
      long time) {
    for (int start = 0, end; start < events.size(); start = end) {
      end =
          Math.min(events.size(), start + 1 + random.nextInt(random.nextInt(6) == 0 ? 3000 : 100));
      List<RecordBatch> batches = new ArrayList<>();
      for (int i = start; i < end; i++) {
        TestEvent event = events.get(i);
        batches.add(
            RecordBatch.create(
                afterOffset + i + 1,
                1,
                Math.max(time, event.logAppendTime()),
                event.backfill(),
                event.encodeRecord()));
      }
      segments.sealSegment(batches);
    }
  }

  /** Returns keys that are shorter than, as long as, and longer than their common 8-byte prefix. */
  private static String formatKey(int index) {
    return "key-é-0123".substring(0, index % 10) + (index < 10 ? "" : index);
  }

  private static List<Feature> generateFeatures(SplittableRandom random) {
    List<Feature> features = new ArrayList<>();
    for (FeatureFunction function : FeatureFunction.values()) {
      int valueCount =
          switch (function) {
            case SUM, AVG, STDDEV, QUANTILE, DECAYED_SUM -> 2;
            default -> ALL_VALUES.length;
          };
      for (int i = 0; i < valueCount; i++) {
        long[] window = WINDOWS[random.nextInt(WINDOWS.length)];
        boolean isUnbounded = function == FeatureFunction.LAST && random.nextInt(3) == 0;
        features.add(
            new Feature(
                "f" + features.size(),
                random.nextInt(4) == 0 ? 2 : 1,
                function,
                function == FeatureFunction.COUNT && i < 2 ? null : ALL_VALUES[i],
                CONDITIONS[random.nextInt(CONDITIONS.length)],
                isUnbounded ? ViewDefinition.UNBOUNDED_WINDOW : window[0],
                isUnbounded ? 0 : window[1],
                function.returnsList() ? 1 + random.nextInt(12) : 0,
                false,
                ViewDefinition.NO_MIN_EVENT_TIME,
                random.nextInt(17) / 16.0,
                1 + random.nextLong(MINUTE, HOUR)));
      }
    }
    return features;
  }

  /** Applies small batches in log order, with merges in between, and returns the end time. */
  private static long applyLiveEvents(
      TestView view,
      SplittableRandom random,
      long start,
      boolean hasExtremes,
      List<TestEvent> all) {
    long time = start;
    List<TestEvent> batch = new ArrayList<>();
    for (int i = 0; i < EVENTS_PER_PHASE; i++) {
      time += random.nextInt(1200);
      batch.add(generateEvent(random, time, hasExtremes));
      if (random.nextInt(5) == 0 || i == EVENTS_PER_PHASE - 1) {
        view.applyEvents(time, batch);
        if (random.nextInt(2) > 0) {
          view.rows.advanceMerge();
        }
        all.addAll(batch);
        batch.clear();
      }
    }
    return time;
  }

  private static TestEvent generateEvent(SplittableRandom random, long time, boolean hasExtremes) {
    long eventTime =
        switch (random.nextInt(8)) {
          case 0 -> time - random.nextLong(90 * MINUTE);
          case 1 -> time + random.nextLong(5 * MINUTE);
          case 2, 3 -> time - time % 10_000;
          case 4 -> time - time % (2 * MINUTE) - 1;
          default -> time;
        };
    Object[] fields = {
      hasExtremes && random.nextInt(10) == 0 ? random.nextLong() : random.nextLong(-200, 3000),
      List.of("", "é", "z", "merchant-😀", "merchant-～").get(random.nextInt(5))
          + "x".repeat(random.nextInt(60)),
      random.nextInt(4) == 0 ? random.nextInt(5) : random.nextGaussian() * 100,
      random.nextBoolean()
    };
    for (int i = 0; i < fields.length; i++) {
      fields[i] = random.nextInt(8) == 0 ? null : fields[i];
    }
    String key = formatKey(KEY_COUNT - 1 - (int) (KEY_COUNT * Math.pow(random.nextDouble(), 6)));
    // A segment does not store a value that equals its key.
    fields[1] = random.nextInt(500) == 0 ? key : fields[1];
    return new TestEvent(
        random.nextInt(4) == 0 ? 2 : 1,
        key,
        eventTime,
        random.nextInt(4) == 0,
        Arrays.asList(fields));
  }

  private static void insertEvents(Connection database, List<TestEvent> events, long firstOffset)
      throws SQLException {
    try (DuckDBAppender appender =
        database.unwrap(DuckDBConnection.class).createAppender("events")) {
      long offset = firstOffset;
      for (TestEvent event : events) {
        Object[] fields = event.fields().toArray();
        appender.beginRow().append(event.streamId()).append(event.key());
        appender.append(event.eventTime()).append(!event.backfill()).append(offset++);
        appender.append((Long) fields[0]).append((String) fields[1]);
        appender.append((Double) fields[2]).append((Boolean) fields[3]).endRow();
      }
    }
  }

  private static void compareWithDatabase(
      Statement statement, List<Feature> features, TestView live, TestView replayed, long time)
      throws SQLException {
    String columns =
        features.stream().map(feature -> buildSql(feature, time)).collect(Collectors.joining(", "));
    int keyCount = 0;
    try (ResultSet expected =
        statement.executeQuery("SELECT row_key, " + columns + " FROM events GROUP BY row_key")) {
      for (; expected.next(); keyCount++) {
        String key = expected.getString(1);
        List<Object> actual = live.readFeatures(key, time);
        assertThat(replayed.readFeatures(key, time)).as("replayed %s", key).isEqualTo(actual);
        for (int i = 0; i < features.size(); i++) {
          assertValue(actual.get(i), expected.getObject(i + 2), key + " " + features.get(i));
        }
      }
    }
    assertThat(keyCount).isEqualTo(KEY_COUNT);
  }

  private static void assertValue(Object actual, Object expected, String description)
      throws SQLException {
    switch (expected) {
      case Number number when description.contains("QUANTILE") ->
          assertThat(((Number) actual).doubleValue())
              .as(description)
              .isCloseTo(number.doubleValue(), within(0.01 * Math.abs(number.doubleValue())));
      case Double number ->
          assertThat((Double) actual)
              .as(description)
              .isCloseTo(number, within(1e-9 * Math.max(1, Math.abs(number))));
      case BigInteger number when number.bitLength() < Long.SIZE ->
          assertThat(actual).as(description).isEqualTo(number.longValueExact());
      case Array array ->
          assertThat(actual).as(description).isEqualTo(List.of((Object[]) array.getArray()));
      case Long count
          when description.contains("COUNT_DISTINCT") && count > DistinctCounter.MAX_EXACT_COUNT ->
          assertThat((Long) actual).as(description).isCloseTo(count, within(count * 3 / 100));
      case null, default -> assertThat(actual).as(description).isEqualTo(expected);
    }
  }

  private static String buildSql(Feature feature, long evaluatedAt) {
    String value = feature.value() == null ? "1" : feature.value();
    String condition = "stream_id = %d AND %s IS NOT NULL".formatted(feature.streamId(), value);
    if (feature.where() != null) {
      condition += " AND " + feature.where();
    }
    if (feature.windowMillis() != ViewDefinition.UNBOUNDED_WINDOW) {
      condition +=
          " AND event_time >= ((%d - %d + 1) // %3$d) * %3$d"
              .formatted(evaluatedAt, feature.windowMillis(), feature.resolutionMillis());
    }
    String filter = " FILTER (WHERE " + condition + ")";
    String newestFirst = "(" + value + " ORDER BY " + RANK_ORDER.formatted("DESC") + ")" + filter;
    return switch (feature.function()) {
      case COUNT, AVG, MIN, MAX -> feature.function() + "(" + value + ")" + filter;
      case SUM -> "coalesce(sum(" + value + ")" + filter + ", 0)";
      case STDDEV -> "stddev_samp(" + value + ")" + filter;
      case COUNT_DISTINCT -> "count(DISTINCT " + value + ")" + filter;
      case FIRST -> "first(" + value + " ORDER BY " + RANK_ORDER.formatted("ASC") + ")" + filter;
      case LAST -> "first" + newestFirst;
      case QUANTILE -> "quantile_disc(" + value + ", " + feature.quantile() + ")" + filter;
      case DECAYED_SUM ->
          "coalesce(sum(%s * pow(0.5, (%d - event_time) / %d))%s, 0)"
              .formatted(value, evaluatedAt, feature.halfLifeMillis(), filter);
      case TOP_K ->
          "coalesce([pair.v FOR pair IN list_sort([{c: -entry.value::BIGINT, v: entry.key} FOR entry IN map_entries(histogram(%s)%s)])], [])[1:%d]"
              .formatted(value, filter, feature.limit());
      case LAST_N -> "coalesce(list" + newestFirst + ", [])[1:" + feature.limit() + "]";
    };
  }
}
