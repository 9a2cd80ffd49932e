package io.freshpipe.core.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.raft.RaftMessage.Append;
import io.freshpipe.core.runtime.ManualClock;
import java.util.List;
import org.junit.jupiter.api.Test;

class FollowerStateTest {
  private static final long COMMIT_INDEX = 1;

  /** Otherwise the leader would repeat the same probe for as long as two appends share a reply. */
  @Test
  void replyToTwoAppendsReportsTheConflictOfTheFirst() {
    GroupStorage storage =
        new SharedWal(null, new ManualClock())
            .createGroup(0, LogSnapshot.createFounding(List.of(1, 2, 3), 1, new byte[0]));
    storage.appendEntry(new LogEntry(2, 2, LogEntry.Kind.EMPTY, new byte[0]));
    FollowerState follower =
        new FollowerState(new Heartbeats().getLink(2), storage, new RaftListener() {}, () -> false);

    follower.storeEntries(createAppend(2), COMMIT_INDEX);
    follower.storeEntries(createAppend(3), COMMIT_INDEX);

    assertThat(
            follower.takeReply(COMMIT_INDEX, () -> LeaderEligibility.SERVING).rejectedAfterIndex())
        .isEqualTo(COMMIT_INDEX);
  }

  private static Append createAppend(long previousIndex) {
    return new Append(3, previousIndex, 3, List.of(), 10, 0, 10, 0, 1, true, false);
  }
}
