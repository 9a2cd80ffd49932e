package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.serving.view.CardRowBenchmark;
import io.freshpipe.protocol.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.HdrHistogram.Histogram;

/**
 * Compares update chains with mutable rows over the same base files. A round is ten minutes of one
 * node's card traffic on day 35, and one new base for each partition. See journal/base-files.md.
 *
 * <p>The argument is an empty directory.
 */
final class UpdateDesignBenchmark {
  static final int PARTITION_COUNT = 60;

  private static final int CARDS_PER_PARTITION = 20_000;
  private static final int ROUND_MILLIS = 600_000;
  private static final int BATCH_RECORD_COUNT = 2;
  private static final int BATCHES_PER_PARTITION = 45_000;
  private static final int BATCHES_PER_READ = 6;

  final ViewProgram program;
  final RowBase base;
  final RowMemory memory = new RowMemory(16L << 30, 3L << 30);

  private final List<UpdateBatch> batches = new ArrayList<>();
  private final List<byte[]> readKeys = new ArrayList<>();
  private final long startMillis;

  /** One partition's rows. */
  interface Design {
    void applyUpdates(UpdateBatch batch, long timeMillis);

    RowState openRow(byte[] key, long timeMillis, RowWorkspace workspace);

    /** Makes the rows durable and removes what has expired. */
    void writeBase(long timeMillis) throws IOException;

    void releaseMemory();
  }

  UpdateDesignBenchmark(Path directory) throws IOException {
    CardRowBenchmark cards = new CardRowBenchmark(directory, CARDS_PER_PARTITION, false, memory);
    LayeredRows rows = cards.fillRows();
    program = rows.getProgram();
    base = rows.getBase();
    startMillis = rows.getEvictionTime();
    for (int step = 0; step < BATCHES_PER_PARTITION; step++) {
      batches.add(new UpdateBatch());
      for (int i = 0; i < BATCH_RECORD_COUNT; i++) {
        cards.projectEvent(computeTime(step), batches.getLast());
      }
      readKeys.add(cards.sampleKey());
    }
  }

  public static void main(String[] arguments) throws IOException {
    UpdateDesignBenchmark benchmark = new UpdateDesignBenchmark(Path.of(arguments[0]));
    for (int repetition = 0; repetition < 3; repetition++) {
      benchmark.measureRound("chains", _ -> benchmark.new ChainDesign());
      benchmark.measureRound("mutable", _ -> benchmark.new MutableDesign());
    }
  }

  void measureRound(String name, IntFunction<Design> createDesign) throws IOException {
    long previousBytes = memory.getUsedBytes();
    List<Design> partitions = IntStream.range(0, PARTITION_COUNT).mapToObj(createDesign).toList();
    Histogram readNanos = new Histogram(2);
    CRC32C checksum = new CRC32C();
    ByteWriter answer = new ByteWriter();
    long updateNanos = 0;
    for (int step = 0; step < BATCHES_PER_PARTITION; step++) {
      long time = computeTime(step);
      updateNanos -= getCpuNanos();
      for (Design partition : partitions) {
        partition.applyUpdates(batches.get(step), time);
      }
      updateNanos += getCpuNanos();
      for (int i = step % BATCHES_PER_READ; i < PARTITION_COUNT; i += BATCHES_PER_READ) {
        long startNanos = System.nanoTime();
        RowWorkspace workspace = program.acquireWorkspace();
        answer.truncate(0);
        RowState row = partitions.get(i).openRow(readKeys.get(step), time, workspace);
        workspace.writeAnswer(row, time, _ -> true, answer);
        program.releaseWorkspace(workspace);
        readNanos.recordValue(System.nanoTime() - startNanos);
        checksum.update(answer.getArray(), 0, answer.getSize());
      }
    }
    long usedBytes = memory.getUsedBytes() - previousBytes;
    long writeStartNanos = getCpuNanos();
    for (Design partition : partitions) {
      partition.writeBase(computeTime(BATCHES_PER_PARTITION));
      partition.releaseMemory();
    }
    System.out.printf(
        "%s: update %d ns; read mean %.1f, p99 %d us; bases %d ms; %d MiB; answers %08x%n",
        name,
        updateNanos / PARTITION_COUNT / BATCHES_PER_PARTITION / BATCH_RECORD_COUNT,
        readNanos.getMean() / 1000,
        readNanos.getValueAtPercentile(99) / 1000,
        (getCpuNanos() - writeStartNanos) / 1_000_000,
        usedBytes >> 20,
        checksum.getValue());
  }

  /** Passes each row of the initial base to {@code action}. */
  void forEachBaseRow(Consumer<BlockCursor> action) {
    try (BaseScanner scanner = new BaseScanner(base)) {
      while (scanner.nextRow()) {
        action.accept(scanner.row);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The product's design. */
  final class ChainDesign implements Design {
    private final LayeredRows rows = new LayeredRows(program, base.duplicate());

    ChainDesign() {
      try {
        rows.getBase().adoptImage(SlicedTask.runToCompletion(new LoadImageTask(base.duplicate())));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void applyUpdates(UpdateBatch batch, long timeMillis) {
      rows.applyUpdates(batch, timeMillis);
    }

    @Override
    public RowState openRow(byte[] key, long timeMillis, RowWorkspace workspace) {
      return rows.openRow(key, RowStore.NEWEST_OFFSET, workspace);
    }

    @Override
    public void writeBase(long timeMillis) throws IOException {
      rows.replaceBase(SlicedTask.runToCompletion(rows.startMerge(2, true)));
    }

    @Override
    public void releaseMemory() {
      rows.close();
    }
  }

  /** Every row is cached and updated in place, so its owner's thread also writes the base. */
  final class MutableDesign implements Design {
    private final CachedRows rows = new CachedRows(program, memory);
    private final List<byte[]> sortedKeys = new ArrayList<>();

    MutableDesign() {
      RowWorkspace workspace = program.acquireWorkspace();
      forEachBaseRow(
          row -> {
            byte[] key = Arrays.copyOfRange(row.array, row.keyStart, row.keyStart + row.keyLength);
            sortedKeys.add(key);
            RowState state = row.decodeRow(workspace, startMillis, memory);
            rows.addRow(
                RowTable.hashKey(key, 0, key.length),
                key,
                DetachedRow.create(
                    state, 0, CachedRows.computeMaxPackedBytes(program, memory), workspace));
          });
    }

    @Override
    public void applyUpdates(UpdateBatch batch, long timeMillis) {
      RowWorkspace workspace = program.acquireWorkspace();
      byte[] array = batch.getArray();
      for (int run = 0; run < batch.getRunCount(); run++) {
        int location = findRow(array, batch.getKeyStart(run), batch.getKeyLength(run));
        rows.applyUpdates(
            location,
            array,
            batch.getUpdatesStart(run),
            batch.getUpdatesLength(run),
            timeMillis,
            workspace);
      }
      program.releaseWorkspace(workspace);
    }

    @Override
    public RowState openRow(byte[] key, long timeMillis, RowWorkspace workspace) {
      return rows.openRow(findRow(key, 0, key.length), timeMillis, workspace);
    }

    @Override
    public void writeBase(long timeMillis) throws IOException {
      RowWorkspace workspace = program.acquireWorkspace();
      try (BaseWriter writer =
          new BaseWriter(base.getDirectory(), 1, 2, memory, BaseWriter.Target.FILE)) {
        for (byte[] key : sortedKeys) {
          RowState row = openRow(key, timeMillis, workspace);
          row.decodeAllSections();
          workspace.removeExpired(row);
          ByteWriter state = workspace.encodeRow(row);
          writer.addRow(key, 0, key.length, state.getSize(), state.getArray(), 0, state.getSize());
        }
        writer.finishBase(new BaseSummary(1, 2, 0, timeMillis)).close();
      }
    }

    @Override
    public void releaseMemory() {
      rows.close();
    }

    private int findRow(byte[] array, int start, int length) {
      return rows.findRow(RowTable.hashKey(array, start, length), array, start, length);
    }
  }

  private long computeTime(int step) {
    return startMillis + (long) step * ROUND_MILLIS / BATCHES_PER_PARTITION;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
