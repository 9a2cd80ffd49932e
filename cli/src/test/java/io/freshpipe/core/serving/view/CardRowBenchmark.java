package io.freshpipe.core.serving.view;

import static io.freshpipe.core.serving.view.BenchmarkHistory.END_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.Projector;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.RowMemory;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.FieldValues;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Measures the card rows of kestrel.yaml with full windows, at the rates and key counts of 100
 * nodes. The cards are taken at equal steps of rank, so their mean is that of all 40 million. See
 * journal/row-store.md.
 *
 * <p>Arguments: an empty directory, the card count, which is 20,000 in a partition, and optionally
 * the word {@code uuid} to replace the ids of merchants and devices by UUIDs.
 */
public final class CardRowBenchmark implements FieldValues {
  private static final int CLUSTER_SIZE = 100;
  private static final int POOL_SIZE = 2_000_000;
  private static final int READ_COUNT = 100_000;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long MERGE_MILLIS = Duration.ofMinutes(10).toMillis();
  private static final long STEP_MILLIS = Duration.ofSeconds(10).toMillis();

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record PooledEvent(int streamId, int deviceField, @Nullable Object[] values) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final boolean usesUuids;
  private final WorkloadFile file;
  private final PooledEvent[] pool = new PooledEvent[POOL_SIZE];
  private final byte[][] cardKeys;
  private final byte[][] deviceKeys;
  private final double[] cumulativeRates;
  private final Projector projector;
  private final LayeredRows rows;
  private final UpdateBatch batch = new UpdateBatch();
  private @Nullable Object[] values = new Object[0];
  private long eventTime;
  private long offset;
  private long applyNanos;

  public CardRowBenchmark(Path directory, int cardCount, boolean usesUuids, RowMemory memory)
      throws IOException {
    this.usesUuids = usesUuids;
    file = WorkloadFile.loadBundled("kestrel.yaml");
    Workload workload = new Workload(file, new Scale(CLUSTER_SIZE, 1, 0, 1, "", 1, 1));
    Catalog catalog = BenchmarkHistory.compileCatalog(file);
    ViewProgram program = ViewProgram.compile(catalog.views().getFirst().definition(), catalog);
    projector = program.createProjector();
    BaseDirectory bases =
        BaseDirectory.forReplica(new BenchmarkHistory(file, directory, 1).runtime.files(), 0);
    rows =
        new LayeredRows(program, RowBase.createEmpty(bases, program.getDefinition().id(), memory));
    EventGenerator generator = new EventGenerator(workload, "pool");
    Arrays.setAll(pool, i -> convertEvent(generator.createHistoricalEvent(0, i), catalog));

    int totalCount = workload.getKeySpaces().getFirst().getSize();
    double exponent = file.entities().get("card").zipfExponent();
    double totalWeight = 0;
    for (int rank = 1; rank <= totalCount; rank++) {
      totalWeight += Math.pow(rank, -exponent);
    }
    cardKeys = new byte[cardCount][];
    deviceKeys = new byte[cardCount][];
    cumulativeRates = new double[cardCount];
    double ratePerMilli = 0;
    for (int i = 0; i < cardCount; i++) {
      int rank = (int) ((i + 0.5) * totalCount / cardCount);
      cardKeys[i] = ("c-" + rank).getBytes(UTF_8);
      deviceKeys[i] = encodeString("d-" + rank / 2);
      ratePerMilli +=
          workload.getClusterEventRate() / 1000 * Math.pow(rank, -exponent) / totalWeight;
      cumulativeRates[i] = ratePerMilli;
    }
  }

  public static void main(String[] arguments) throws IOException {
    try (RowMemory memory = new RowMemory(16L << 30, Runtime.getRuntime().maxMemory())) {
      int cardCount = Integer.parseInt(arguments[1]);
      CardRowBenchmark benchmark =
          new CardRowBenchmark(Path.of(arguments[0]), cardCount, arguments.length > 2, memory);
      benchmark.applyEvents(END_MILLIS - 31 * DAY_MILLIS, END_MILLIS - DAY_MILLIS, false);
      benchmark.applyNanos = 0;
      long eventCount = benchmark.applyEvents(END_MILLIS - DAY_MILLIS, END_MILLIS, true);
      System.out.printf(
          "%d B/row (%d on the heap); %d events a card a day; update %d ns, with merges%n",
          memory.getUsedBytes() / cardCount,
          memory.getHeapBytes() / cardCount,
          eventCount / cardCount,
          benchmark.applyNanos / eventCount);
      for (int repetition = 0; repetition < 3; repetition++) {
        benchmark.measureReads();
      }
    }
  }

  /**
   * Fills the windows, and returns the rows. Days before the last have an eighth of their events.
   */
  public LayeredRows fillRows() throws IOException {
    for (long start = END_MILLIS - 31 * DAY_MILLIS;
        start < END_MILLIS - DAY_MILLIS;
        start += DAY_MILLIS) {
      applyEvents(start, start + DAY_MILLIS / 8, false);
    }
    applyEvents(END_MILLIS - DAY_MILLIS, END_MILLIS - MERGE_MILLIS, false);
    applyEvents(END_MILLIS - MERGE_MILLIS, END_MILLIS, true);
    return rows;
  }

  public byte[] sampleKey() {
    return cardKeys[sampleCard()];
  }

  /** Appends the update of a random card's event. */
  public void projectEvent(long timeMillis, UpdateBatch output) {
    int card = sampleCard();
    PooledEvent event = pool[(int) (offset % POOL_SIZE)];
    values = event.values;
    eventTime = timeMillis;
    if (event.deviceField >= 0) {
      var devices = file.entities().get("device");
      values[event.deviceField] =
          random.nextDouble() < devices.affinity()
              ? deviceKeys[card]
              : encodeString("d-" + random.nextInt(devices.keysPerNode() * CLUSTER_SIZE));
    }
    byte[] key = cardKeys[card];
    projector.projectEvent(event.streamId, key, 0, key.length, this, ++offset, false, output);
  }

  private PooledEvent convertEvent(GeneratedEvent event, Catalog catalog) {
    return new PooledEvent(
        catalog.findStream(event.stream().name()).id(),
        event.stream().fieldNames().indexOf("device_id"),
        Arrays.stream(event.values())
            .map(value -> value instanceof String text ? encodeString(text) : value)
            .toArray());
  }

  private byte[] encodeString(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    boolean isId = text.startsWith("m-") || text.startsWith("d-");
    return usesUuids && isId ? UUID.nameUUIDFromBytes(bytes).toString().getBytes(UTF_8) : bytes;
  }

  /** Applies live events in time order, merges as a node does, and returns the event count. */
  private long applyEvents(long startMillis, long endMillis, boolean isMeasured)
      throws IOException {
    double ratePerMilli = cumulativeRates[cumulativeRates.length - 1];

    long eventCount = 0;
    double time = startMillis;
    for (long stepEnd = startMillis + STEP_MILLIS; stepEnd <= endMillis; stepEnd += STEP_MILLIS) {
      for (; time < stepEnd; time += random.nextExponential() / ratePerMilli) {
        projectEvent((long) time, batch);
        eventCount++;
      }
      applyNanos -= System.nanoTime();
      rows.applyUpdates(batch, stepEnd);
      if ((endMillis - stepEnd) % (isMeasured ? MERGE_MILLIS : DAY_MILLIS / 24) == 0) {
        rows.replaceBase(SlicedTask.runToCompletion(rows.startMerge(1, isMeasured)));
      }
      applyNanos += System.nanoTime();
      batch.clear();
    }
    return eventCount;
  }

  private void measureReads() {
    ByteWriter answer = new ByteWriter();
    long startNanos = System.nanoTime();
    for (int i = 0; i < READ_COUNT; i++) {
      answer.truncate(0);
      rows.writeFeatures(cardKeys[sampleCard()], END_MILLIS, answer);
    }
    System.out.printf("read %d ns%n", (System.nanoTime() - startNanos) / READ_COUNT);
  }

  private int sampleCard() {
    double point = random.nextDouble(cumulativeRates[cumulativeRates.length - 1]);
    int index = Arrays.binarySearch(cumulativeRates, point);
    return index < 0 ? ~index : index;
  }

  @Override
  public long getTimeMillis() {
    return eventTime;
  }

  @Override
  public boolean isNull(int fieldIndex) {
    return values[fieldIndex] == null;
  }

  @Override
  public long getLong(int fieldIndex) {
    return (Long) values[fieldIndex];
  }

  @Override
  public double getDouble(int fieldIndex) {
    return (Double) values[fieldIndex];
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return (Boolean) values[fieldIndex];
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    return (byte[]) values[fieldIndex];
  }

  @Override
  public int getStringStart(int fieldIndex) {
    return 0;
  }

  @Override
  public int getStringLength(int fieldIndex) {
    return getStringArray(fieldIndex).length;
  }
}
