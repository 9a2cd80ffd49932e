package io.freshpipe.bench.run;

import io.freshpipe.bench.check.Violation;
import io.freshpipe.bench.report.Schedule;
import io.freshpipe.bench.workload.Enrichment;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Table;
import io.freshpipe.client.WriteResult;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads one table, and then updates its busiest rows and checks that a read has each update. */
final class TableDriver {
  private static final int LOAD_BATCH_SIZE = 2000;
  private static final int UPDATED_KEY_COUNT = 100;
  private static final ReadOptions READ_OPTIONS =
      ReadOptions.DEFAULT.withConsistency(Consistency.LATEST);

  private final RunContext context;
  private final String name;
  private final WorkloadFile.TableRows spec;
  private final KeySpace keys;
  private final Table writer;
  private final Table reader;
  private final AtomicLong checkedCount = new AtomicLong();

  /** The two clients must differ, so that no session orders the reads. */
  TableDriver(
      RunContext context,
      String name,
      WorkloadFile.TableRows spec,
      FreshpipeClient writingClient,
      FreshpipeClient readingClient) {
    this.context = context;
    this.name = name;
    this.spec = spec;
    keys = context.workload().getKeySpace(spec.entity());
    writer = writingClient.openTable(name);
    reader = readingClient.openTable(name);
  }

  void loadRows() throws IOException {
    for (int start = 0; start < keys.getSize(); start += LOAD_BATCH_SIZE) {
      List<Map<String, @Nullable Object>> rows =
          IntStream.range(start, Math.min(keys.getSize(), start + LOAD_BATCH_SIZE))
              .mapToObj(index -> createRow(keys.formatKey(index), 0))
              .toList();
      for (WriteResult result : writer.writeRows(rows).join()) {
        if (!result.isAcknowledged()) {
          throw new IOException("a row of table " + name + " was not loaded: " + result.error());
        }
      }
    }
  }

  /** Sends one update at a time, so a fault delays the later ones. */
  void updateRows(Schedule schedule) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(context.workload().getScale().seed());
    RunClock clock = context.clock();
    clock.sleepUntil(schedule.warmUpStartNanos());
    for (long revision = 1; clock.getNanos() < schedule.endNanos(); revision++) {
      long nextNanos = clock.getNanos() + (long) (1e9 / spec.updatesPerSecond());
      String key = keys.formatKey(random.nextInt(Math.min(keys.getSize(), UPDATED_KEY_COUNT)));
      Map<String, @Nullable Object> row = createRow(key, revision);
      if (writer.writeRow(row).join().isAcknowledged()) {
        checkRow(row, reader.readRow(key, READ_OPTIONS).join());
      }
      clock.sleepUntil(Math.min(nextNanos, schedule.endNanos()));
    }
  }

  long getCheckedCount() {
    return checkedCount.get();
  }

  private void checkRow(Map<String, @Nullable Object> expected, ReadResult result) {
    if (result.status() == ReadStatus.FRESH) {
      checkedCount.incrementAndGet();
      if (!expected.equals(result.features().getValues())) {
        context
            .recorder()
            .reportViolation(
                new Violation(
                    Violation.Kind.WRONG_VALUE,
                    "table %s has %s after %s was acknowledged"
                        .formatted(name, result.features(), expected)));
      }
    }
  }

  private Map<String, @Nullable Object> createRow(String key, long revision) {
    Enrichment enrichment = context.workload().getEnrichment();
    return enrichment.createRow(name, key, revision);
  }
}
