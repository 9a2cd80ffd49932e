package io.freshpipe.core.compute.feature;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.LayeredRows;
import io.freshpipe.core.storage.rowstore.LiveRows;
import io.freshpipe.core.storage.rowstore.RowBase;
import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.catalog.FeatureFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node has a store for each group in each partition. */
class ManyStoresTest {
  private static final int STORE_COUNT = 10_000;

  private final TestRows rows =
      new TestRows(
          TestView.compileView(
              List.of(TestView.createFeature(FeatureFunction.COUNT, null, TestView.HOUR)),
              List.of()),
          1 << 30,
          1 << 30);
  private final List<LiveRows> stores = new ArrayList<>();
  private final BitSet visitedPartitions = new BitSet();
  private final BitSet advancedPartitions = new BitSet();
  private final BitSet mergedPartitions = new BitSet();

  private final class Owner implements LiveRows.Owner {
    private final int partition;

    Owner(int partition) {
      this.partition = partition;
    }

    @Override
    public long getAppliedOffset() {
      visitedPartitions.set(partition);
      return advancedPartitions.get(partition) ? 1 : 0;
    }

    @Override
    public boolean isActive() {
      return true;
    }

    @Override
    public void onBaseWritten(long offset) {
      mergedPartitions.set(partition);
    }

    @Override
    public void onRowsLost() {
      throw new AssertionError("the rows of partition " + partition + " were lost");
    }
  }

  @BeforeEach
  void addStores() {
    int programId = rows.getProgram().getDefinition().id();
    for (int partition = 1; partition <= STORE_COUNT; partition++) {
      RowBase base =
          RowBase.createEmpty(
              BaseDirectory.forReplica(rows.files, partition), programId, rows.memory);
      stores.add(
          rows.manager.addStore(new LayeredRows(rows.getProgram(), base), 0, new Owner(partition)));
    }
    runRounds();
  }

  @AfterEach
  void closeStores() {
    stores.forEach(LiveRows::close);
    rows.close();
  }

  @Test
  void noHousekeepingVisitsAllIdleStores() {
    for (int count = 0; count < 20; count++) {
      visitedPartitions.clear();
      rows.runHousekeeping(TimeUnit.HOURS.toNanos(1));

      assertThat(visitedPartitions.cardinality()).isBetween(1, STORE_COUNT / 5);
    }
  }

  @Test
  void everyDueMergeRuns() {
    for (int partition = 1; partition <= STORE_COUNT; partition += 7) {
      advancedPartitions.set(partition);
    }

    runRounds();

    assertThat(mergedPartitions).isEqualTo(advancedPartitions);
  }

  private void runRounds() {
    for (int count = 0; count < 20; count++) {
      rows.runHousekeeping(TimeUnit.HOURS.toNanos(1));
    }
  }
}
