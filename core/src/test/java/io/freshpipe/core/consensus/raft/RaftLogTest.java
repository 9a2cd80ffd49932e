package io.freshpipe.core.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftLogTest {
  private final RaftLog log = new RaftLog(LogSnapshot.EMPTY);

  @Test
  void viewOfEntriesOutlastsEveryChangeOfTheLog() {
    appendEntries(5, 1);
    List<LogEntry> view = log.getEntriesAfter(1);
    List<LogEntry> expected = List.copyOf(view);

    log.truncateAfter(3);
    appendEntries(40, 2);
    log.compactThrough(20, new byte[0]);

    assertThat(view).hasSize(4).isEqualTo(expected);
    assertThat(log.getEntriesAfter(20)).hasSize(23).allMatch(entry -> entry.term() == 2);
  }

  @Test
  void snapshotHasTheMembershipAtItsIndex() {
    Membership first = appendMembership(1);
    appendEntries(2, 1);
    Membership second = appendMembership(2);
    appendEntries(2, 1);

    log.compactThrough(3, new byte[0]);
    assertThat(log.getSnapshot().membership()).isEqualTo(first);
    assertThat(log.getMembership()).isEqualTo(second);

    log.compactThrough(4, new byte[0]);
    assertThat(log.getSnapshot().membership()).isEqualTo(second);
    assertThat(log.getLastIndex()).isEqualTo(6);
  }

  private void appendEntries(int count, long term) {
    for (int i = 0; i < count; i++) {
      log.appendEntry(new LogEntry(log.getLastIndex() + 1, term, LogEntry.Kind.EMPTY, new byte[0]));
    }
  }

  private Membership appendMembership(long epoch) {
    Membership membership = new Membership(List.of(1, 2, 3), List.of(), epoch);
    ByteWriter payload = new ByteWriter();
    membership.writeTo(payload);
    log.appendEntry(
        new LogEntry(log.getLastIndex() + 1, 1, LogEntry.Kind.MEMBERSHIP, payload.toByteArray()));
    return membership;
  }
}
