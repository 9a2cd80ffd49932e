package io.freshpipe.core.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.core.base.runtime.WalDevice;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SharedWalTest {
  private static final LogSnapshot FOUNDING =
      LogSnapshot.createFounding(List.of(1, 2, 3), 1, new byte[0]);

  private final FilePerBatchDevice device = new FilePerBatchDevice();
  private final SharedWal wal = new SharedWal(device, new ManualClock());

  /** Puts each batch in a file of its own, and syncs on request. */
  static final class FilePerBatchDevice implements WalDevice {
    final NavigableMap<Long, byte[]> files = new TreeMap<>();
    final ArrayDeque<Runnable> pendingCallbacks = new ArrayDeque<>();
    long fileCount;

    @Override
    public void recoverBatches(BatchConsumer consumer) {
      files.forEach(consumer::accept);
    }

    @Override
    public long appendBatch(byte[] batch, Runnable onDurable) {
      files.put(++fileCount, batch);
      pendingCallbacks.addLast(onDurable);
      return fileCount;
    }

    @Override
    public int stopRecycling() {
      return 1;
    }

    @Override
    public void releaseFilesBefore(long fileNumber) {
      files.headMap(fileNumber).clear();
    }

    void syncAll() {
      while (!pendingCallbacks.isEmpty()) {
        pendingCallbacks.removeFirst().run();
      }
    }
  }

  @Test
  void removedVoterOutlastsCompactionRestartAndTransfer() throws IOException {
    GroupStorage group = wal.createGroup(7, FOUNDING);
    group.setVote(2, 1);
    group.appendEntry(PairOverrideTest.createMembershipEntry(2, List.of(1, 2), List.of()));
    group.compactThrough(2, new byte[0]);
    wal.flush();

    GroupStorage recovered = recoverGroups().getFirst();
    ByteWriter message = new ByteWriter();
    RaftMessageCodec.writeMessage(
        new RaftMessage.InstallSnapshot(2, recovered.getLog().getSnapshot(), 0), message);
    var received =
        (RaftMessage.InstallSnapshot)
            RaftMessageCodec.readMessage(new ByteReader(message.toByteArray()));

    assertThat(recovered.getTerm()).isEqualTo(2);
    assertThat(recovered.getVotedFor()).isEqualTo(1);
    assertThat(recovered.getLog().getRemovedVoterId()).isEqualTo(3);
    assertThat(new RaftLog(received.base()).getRemovedVoterId()).isEqualTo(3);
  }

  @Test
  void recoversVoteAndOverwrittenEntries() throws IOException {
    GroupStorage group = wal.createGroup(7, FOUNDING);
    group.appendEntry(createEntry(2, 2, 1));
    group.appendEntry(createEntry(3, 2, 1));
    group.setVote(3, 2);
    group.truncateAfter(1);
    group.appendEntry(createEntry(2, 3, 1));
    wal.createGroup(8, FOUNDING);
    wal.removeGroup(8);
    wal.flush();

    List<GroupStorage> recovered = recoverGroups();

    assertThat(recovered).extracting(GroupStorage::getGroupId).containsExactly(7);
    assertThat(recovered.getFirst().getTerm()).isEqualTo(3);
    assertThat(recovered.getFirst().getVotedFor()).isEqualTo(2);
    assertThat(recovered.getFirst().getLog().getLastPosition()).isEqualTo(new LogPosition(3, 2));
    assertThat(recovered.getFirst().getDurableIndex()).isEqualTo(2);
  }

  @Test
  void doesNotCountEntryAsDurableBySyncOfTheOneItReplaced() {
    GroupStorage group = wal.createGroup(7, FOUNDING);
    group.appendEntry(createEntry(2, 2, 1));
    group.requestSync(() -> {});
    wal.flush();
    group.truncateAfter(1);
    group.appendEntry(createEntry(2, 3, 1));

    device.syncAll();

    assertThat(group.getDurableIndex()).isEqualTo(1);
  }

  @Test
  void copiesStalledGroupForwardSoThatOldFilesAreReleased() throws IOException {
    GroupStorage stalled = wal.createGroup(1, FOUNDING);
    stalled.appendEntry(createEntry(2, 2, 100));
    GroupStorage busy = wal.createGroup(2, FOUNDING);
    for (int index = 2; index < 100; index++) {
      busy.appendEntry(createEntry(index, 2, 1 << 20));
      busy.compactThrough(index, new byte[0]);
      wal.flush();
      device.syncAll();
      wal.releaseOldFiles(Long.MAX_VALUE);
    }

    assertThat(device.files.firstKey()).isGreaterThan(50);
    assertThat(recoverGroups())
        .extracting(group -> group.getLog().getLastIndex())
        .containsExactly(2L, 99L);
  }

  @Test
  void keepsCompactedEntriesOutOfTheDiskReserve() {
    wal.createGroup(1, FOUNDING).appendEntry(createEntry(2, 2, 8 << 20));
    GroupStorage busy = wal.createGroup(2, FOUNDING);

    for (int index = 2; index < 150; index++) {
      busy.appendEntry(createEntry(index, 2, 1 << 20));
      busy.compactThrough(index, new byte[0]);
      wal.flush();
      device.syncAll();
      wal.releaseOldFiles(/* freeDiskBytes= */ 0);

      assertThat(device.files.values().stream().mapToLong(batch -> batch.length).sum())
          .isLessThan(96 << 20);
    }
  }

  @Test
  void copiesNoIdleGroupsBesideAFullDisk() {
    LogEntry entry = createEntry(2, 2, 10 << 20);
    IntStream.range(0, 8).forEach(id -> wal.createGroup(id, FOUNDING).appendEntry(entry));
    wal.flush();

    wal.releaseOldFiles(/* freeDiskBytes= */ 0);
    device.syncAll();

    assertThat(wal.getPendingBytes()).isZero();
  }

  @Test
  void copiesNoneOfManyGroupsThatGrowAtEqualRates() {
    List<GroupStorage> groups =
        IntStream.range(0, 1000).mapToObj(id -> wal.createGroup(id, FOUNDING)).toList();
    for (int index = 2; index < 14; index++) {
      LogEntry entry = createEntry(index, 2, 8 << 10);
      groups.forEach(group -> group.appendEntry(entry));

      assertThat(measureRewrittenBytes()).isZero();
    }
  }

  @Test
  void copiesGroupsThatBecomeDueTogetherInSmallSteps() {
    for (int id = 1; id <= 100; id++) {
      wal.createGroup(id, FOUNDING).appendEntry(createEntry(2, 2, 32 << 10));
    }
    GroupStorage busy = wal.createGroup(0, FOUNDING);
    for (int index = 2; index < 80; index++) {
      busy.appendEntry(createEntry(index, 2, 1 << 20));
      busy.compactThrough(index, new byte[0]);
    }

    long[] stepBytes = LongStream.generate(this::measureRewrittenBytes).limit(20).toArray();

    assertThat(LongStream.of(stepBytes).max().orElseThrow()).isLessThan(300 << 10);
    assertThat(LongStream.of(stepBytes).sum()).isBetween(3200L << 10, 3300L << 10);
  }

  private long measureRewrittenBytes() {
    wal.flush();
    device.syncAll();
    device.files.clear();
    wal.releaseOldFiles(Long.MAX_VALUE);
    return wal.getPendingBytes();
  }

  @Test
  void keepsOldCopyOfGroupUntilNewOneIsDurable() {
    GroupStorage group = wal.createGroup(1, FOUNDING);
    group.appendEntry(createEntry(2, 2, 1));
    wal.flush();
    device.syncAll();
    group.compactThrough(2, new byte[0]);
    wal.flush();

    wal.releaseOldFiles(Long.MAX_VALUE);
    assertThat(device.files).containsOnlyKeys(1L, 2L);
    device.syncAll();
    wal.releaseOldFiles(Long.MAX_VALUE);
    assertThat(device.files).containsOnlyKeys(2L);
  }

  private List<GroupStorage> recoverGroups() throws IOException {
    return new SharedWal(device, new ManualClock()).recoverGroups();
  }

  private static LogEntry createEntry(long index, long term, int payloadBytes) {
    return new LogEntry(index, term, LogEntry.Kind.DATA, new byte[payloadBytes]);
  }
}
