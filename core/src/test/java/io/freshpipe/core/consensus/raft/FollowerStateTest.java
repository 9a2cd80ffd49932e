package io.freshpipe.core.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.core.consensus.raft.RaftMessage.Append;
import io.freshpipe.protocol.ByteWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FollowerStateTest {
  private static final long COMMIT_INDEX = 1;

  /** Otherwise the leader would repeat the same probe for as long as two appends share a reply. */
  @Test
  void replyToTwoAppendsReportsTheConflictOfTheFirst() {
    GroupStorage storage = createStorage();
    FollowerState follower = createFollower(storage);

    follower.storeEntries(createAppend(2), COMMIT_INDEX, false);
    follower.storeEntries(createAppend(3), COMMIT_INDEX, false);

    assertThat(
            follower.takeReply(COMMIT_INDEX, () -> LeaderEligibility.SERVING).rejectedAfterIndex())
        .isEqualTo(COMMIT_INDEX);
  }

  @Test
  void forwardedEntriesAreStoredOnlyAfterAnEntryThatAgreesWithTheLeader() {
    GroupStorage storage = createStorage();
    FollowerState follower = createFollower(storage);
    LogEntry entry = new LogEntry(3, 3, LogEntry.Kind.EMPTY, new byte[0]);

    follower.storeForwardedEntries(
        new RaftMessage.ForwardedEntries(3, 2, List.of(entry)), COMMIT_INDEX);

    assertThat(storage.getLog().getLastIndex()).isEqualTo(2);
  }

  /** Beside a slow follower, every resent entry is uncommitted. */
  @Test
  void onlyOneResendMayExceedTheMemoryLimit() {
    GroupStorage storage =
        new SharedWal(null, new ManualClock())
            .createGroup(0, LogSnapshot.createFounding(List.of(1, 2, 3), 1, new byte[0]));
    RaftListener listener =
        new RaftListener() {
          @Override
          public boolean hasMemoryForEntries() {
            return false;
          }
        };
    FollowerState follower =
        new FollowerState(new Heartbeats(_ -> false).getLink(2), storage, listener, () -> false);

    LongStream lastIndexes =
        LongStream.of(2, 2, 3, 3)
            .map(
                index -> {
                  List<LogEntry> entries =
                      List.of(new LogEntry(index, 3, LogEntry.Kind.DATA, new byte[1]));
                  follower.storeEntries(
                      new Append(
                          3,
                          index - 1,
                          storage.getLog().getTerm(index - 1),
                          entries,
                          COMMIT_INDEX,
                          0,
                          index,
                          0,
                          1,
                          true,
                          false),
                      COMMIT_INDEX,
                      false);
                  return storage.getLog().getLastIndex();
                });

    assertThat(lastIndexes).containsExactly(1L, 2L, 2L, 2L);
  }

  @Test
  void idleFollowerMayExceedTheMemoryLimitAgainAfterMemoryWasFree() {
    GroupStorage storage =
        new SharedWal(null, new ManualClock())
            .createGroup(0, LogSnapshot.createFounding(List.of(1, 2, 3), 1, new byte[0]));
    AtomicBoolean hasMemory = new AtomicBoolean();
    RaftListener listener =
        new RaftListener() {
          @Override
          public boolean hasMemoryForEntries() {
            return hasMemory.get();
          }
        };
    FollowerState follower =
        new FollowerState(new Heartbeats(_ -> false).getLink(2), storage, listener, () -> false);

    for (long index = 2; index <= 3; index++) {
      List<LogEntry> entries = List.of(new LogEntry(index, 3, LogEntry.Kind.DATA, new byte[1]));
      long previousTerm = storage.getLog().getTerm(index - 1);
      Append append =
          new Append(
              3, index - 1, previousTerm, entries, COMMIT_INDEX, 0, index, 0, 1, true, false);
      hasMemory.set(false);
      follower.storeEntries(append, COMMIT_INDEX, false);
      follower.storeEntries(append, COMMIT_INDEX, false);
      assertThat(storage.getLog().getLastIndex()).isEqualTo(index);
      hasMemory.set(true);
      follower.checkStatus(() -> LeaderEligibility.SERVING);
    }
  }

  @Test
  void followersCommitOnlyAsAMajorityThatHasStoredItsMembership() {
    var device = new SharedWalTest.FilePerBatchDevice();
    SharedWal wal = new SharedWal(device, new ManualClock());
    GroupStorage storage =
        wal.createGroup(0, LogSnapshot.createFounding(List.of(1, 2, 3, 4), 1, new byte[0]));
    storage.setVote(3, 2);
    FollowerState follower =
        new FollowerState(
            new Heartbeats(_ -> false).getLink(2), storage, new RaftListener() {}, () -> false);
    LongConsumer storeEntry =
        index -> {
          ByteWriter payload = new ByteWriter();
          new Membership(List.of(1, 2, 3), List.of(4), 0).writeTo(payload);
          LogEntry.Kind kind = index == 3 ? LogEntry.Kind.MEMBERSHIP : LogEntry.Kind.DATA;
          List<LogEntry> entries = List.of(new LogEntry(index, 3, kind, payload.toByteArray()));
          long previousTerm = storage.getLog().getTerm(index - 1);
          follower.storeEntries(
              new Append(3, index - 1, previousTerm, entries, 1, 0, index, 0, 1, true, false),
              1,
              false);
          storage.requestSync(() -> {});
          wal.flush();
          device.syncAll();
        };

    storeEntry.accept(2);
    assertThat(follower.computeFollowersCommitIndex(1, 3, 2)).as("two of four voters").isZero();

    storeEntry.accept(3);
    assertThat(follower.computeFollowersCommitIndex(1, 3, 2)).as("an older membership").isZero();
    assertThat(follower.computeFollowersCommitIndex(1, 4, 3)).as("with a learner").isZero();
    assertThat(follower.computeFollowersCommitIndex(4, 1, 3)).as("as a learner").isZero();
    assertThat(follower.computeFollowersCommitIndex(1, 3, 4)).isEqualTo(3);
  }

  private static Append createAppend(long previousIndex) {
    return new Append(3, previousIndex, 3, List.of(), 10, 0, 10, 0, 1, true, false);
  }

  /** Returns a log with one entry after {@link #COMMIT_INDEX}. */
  private static GroupStorage createStorage() {
    GroupStorage storage =
        new SharedWal(new SharedWalTest.FilePerBatchDevice(), new ManualClock())
            .createGroup(0, LogSnapshot.createFounding(List.of(1, 2, 3), 1, new byte[0]));
    storage.appendEntry(new LogEntry(2, 2, LogEntry.Kind.EMPTY, new byte[0]));
    return storage;
  }

  private static FollowerState createFollower(GroupStorage storage) {
    return new FollowerState(
        new Heartbeats(_ -> false).getLink(2), storage, new RaftListener() {}, () -> false);
  }
}
