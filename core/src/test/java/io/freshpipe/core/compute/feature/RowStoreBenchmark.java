package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.FieldValues;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Measures the row store on one thread. The scenarios are described in journal/row-store.md. */
final class RowStoreBenchmark {
  private static final long DAY = 24 * HOUR;
  private static final int BATCH_SIZE = 1024;

  private final TestView view;
  private final UpdateBatch batch = new UpdateBatch();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Payment payment = new Payment();
  private final byte[] key = "c-00000000".getBytes(StandardCharsets.UTF_8);
  private long evictionTime = NOW;
  private long eventCount;
  private long applyNanos;

  private static final class Payment implements FieldValues {
    final byte[] merchant = "m-00000000".getBytes(StandardCharsets.UTF_8);
    long eventTime;
    long amount;

    @Override
    public long getTimeMillis() {
      return eventTime;
    }

    @Override
    public boolean isNull(int fieldIndex) {
      return false;
    }

    @Override
    public long getLong(int fieldIndex) {
      return amount;
    }

    @Override
    public double getDouble(int fieldIndex) {
      return (amount & 0xFF) / 256.0;
    }

    @Override
    public boolean getBoolean(int fieldIndex) {
      return amount % 16 != 0;
    }

    @Override
    public byte[] getStringArray(int fieldIndex) {
      return merchant;
    }

    @Override
    public int getStringStart(int fieldIndex) {
      return 0;
    }

    @Override
    public int getStringLength(int fieldIndex) {
      return merchant.length;
    }
  }

  private RowStoreBenchmark(ViewProgram program) {
    view = new TestView(program);
  }

  public static void main(String[] arguments) {
    for (int repetition = 0; repetition < 3; repetition++) {
      for (String scenario : arguments) {
        long resolution = scenario.equals("hot-1ms") ? 1 : 0;
        RowStoreBenchmark benchmark = new RowStoreBenchmark(compileCardView(resolution));
        long start = System.nanoTime();
        switch (scenario) {
          case "sorted" -> benchmark.replaySegments(200_000, 1, 36);
          case "sorted-short-runs" -> benchmark.replaySegments(200_000, 36, 1);
          case "sorted-dense" -> benchmark.replaySegments(400, 30, 650);
          case "live" -> benchmark.applyLiveEvents(200_000, 30 * DAY);
          case "live-dense" -> benchmark.applyLiveEvents(370, 30 * DAY);
          case "hot", "hot-1ms" -> benchmark.applyLiveEvents(1, 10 * MINUTE);
          default -> throw new IllegalArgumentException("unknown scenario " + scenario);
        }
        benchmark.printResults(scenario, System.nanoTime() - start);
      }
    }
  }

  /** Returns 20 features. A {@code resolution} of 0 selects each window's default. */
  private static ViewProgram compileCardView(long resolution) {
    String[] definitions = {
      "5,COUNT",
      "60,COUNT",
      "1440,COUNT",
      "43200,COUNT",
      "60,SUM,amount,approved",
      "1440,SUM,amount,approved",
      "43200,SUM,amount,approved",
      "43200,AVG,amount",
      "43200,STDDEV,amount",
      "1440,MAX,amount",
      "60,COUNT,amount,not approved",
      "60,COUNT,amount,score > 0.8",
      "1440,COUNT_DISTINCT,merchant",
      "43200,COUNT_DISTINCT,amount % 11",
      "0,LAST,merchant",
      "1440,LAST_N,amount",
      "10080,COUNT",
      "60,COUNT_DISTINCT,merchant",
      "43200,COUNT,amount,not approved",
      "0,LAST,approved"
    };
    List<Feature> features = new ArrayList<>();
    for (String definition : definitions) {
      String[] parts = Arrays.copyOf(definition.split(",", -1), 4);
      long window = Long.parseLong(parts[0]) * MINUTE;
      FeatureFunction function = FeatureFunction.valueOf(parts[1]);
      long bucketMillis = resolution > 0 && window <= HOUR ? resolution : window / 30;
      features.add(
          new Feature(
              "f" + features.size(), 1, function, parts[2], parts[3], window, bucketMillis, 3));
    }
    return TestView.compileView(features, List.of());
  }

  /** Folds 30 days of key-sorted segments, in which each key has {@code runLength} events. */
  private void replaySegments(int keyCount, int segmentCount, int runLength) {
    long interval = 30 * DAY / segmentCount / runLength;
    for (int segment = 0; segment < segmentCount; segment++) {
      for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
        for (int i = 0; i < runLength; i++) {
          long start = NOW - 30 * DAY + ((long) segment * runLength + i) * interval;
          addPayment(keyIndex, start + random.nextLong(interval), 20);
        }
      }
    }
  }

  private void applyLiveEvents(int keyCount, long durationMillis) {
    int totalCount = 7_200_000;
    for (int i = 0; i < totalCount; i++) {
      evictionTime = NOW + i * durationMillis / totalCount;
      long delay = random.nextInt(100) == 0 ? random.nextLong(MINUTE) : 0;
      addPayment(random.nextInt(keyCount), evictionTime - delay, keyCount == 1 ? 10_000_000 : 20);
    }
  }

  private void addPayment(int keyIndex, long eventTime, int merchantCount) {
    writeId(key, keyIndex);
    writeId(payment.merchant, random.nextInt(merchantCount));
    payment.eventTime = eventTime;
    payment.amount = 100L + random.nextInt(100 << random.nextInt(12));
    view.projector.projectEvent(1, key, 0, key.length, payment, eventCount++, false, batch);
    if (batch.getUpdateCount() == BATCH_SIZE) {
      long start = System.nanoTime();
      view.rows.applyUpdates(batch, evictionTime);
      applyNanos += System.nanoTime() - start;
      batch.clear();
    }
  }

  private void printResults(String scenario, long foldNanos) {
    long unmergedBytes = view.rows.getMemoryBytes();
    view.rows.compactRows(evictionTime);
    int rowCount = (int) view.rows.getBase().getRowCount();
    long bytesPerRow = unmergedBytes / rowCount;
    int readCount = 20_000;
    ByteWriter answer = new ByteWriter();
    long readStart = System.nanoTime();
    for (int i = 0; i < readCount; i++) {
      writeId(key, random.nextInt(rowCount));
      answer.truncate(0);
      view.rows.writeFeatures(key, evictionTime, answer);
    }
    long readNanos = (System.nanoTime() - readStart) / readCount;
    view.rows.compactRows(evictionTime);
    System.out.printf(
        "%-18s %4d ns/event (apply %4d)  read %6d ns  %8d bytes/row (%d after a merge)%n",
        scenario,
        foldNanos / eventCount,
        applyNanos / eventCount,
        readNanos,
        bytesPerRow,
        view.rows.getMemoryBytes() / rowCount);
    view.close();
  }

  private static void writeId(byte[] text, int id) {
    for (int i = 0; i < 8; i++) {
      text[text.length - 1 - i] = (byte) ('a' + ((id >>> (4 * i)) & 0xF));
    }
  }
}
