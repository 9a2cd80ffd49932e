package io.freshpipe.core.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class PairOverrideTest {
  private static final long EPOCH = 5;
  private static final List<Integer> PAIR = List.of(1, 2);

  @Test
  void addsRemovedVoterAndLearnerWhateverThePlacement() {
    RaftLog log = new RaftLog(LogSnapshot.createFounding(List.of(1, 2, 3), EPOCH, new byte[0]));
    List<Integer> hostIds = List.of(2, 5, 4, 3);

    log.appendEntry(createMembershipEntry(2, PAIR, List.of()));
    assertThat(PairOverride.selectAddedVoters(log, hostIds, EPOCH)).containsExactly(3);

    log.appendEntry(createMembershipEntry(3, PAIR, List.of(4)));
    assertThat(PairOverride.selectAddedVoters(log, hostIds, EPOCH)).containsExactly(3, 4);
  }

  @Test
  void snapshotOfEarlierReleaseNeedsEveryHostOfACurrentPlacement() {
    RaftLog log = new RaftLog(LogSnapshot.createFounding(PAIR, EPOCH, new byte[0]));

    assertThat(PairOverride.selectAddedVoters(log, List.of(2, 3), EPOCH)).containsExactly(3);
    assertThat(PairOverride.selectAddedVoters(log, List.of(2, 4, 3), EPOCH)).containsExactly(4, 3);
    assertThat(PairOverride.selectAddedVoters(log, List.of(2, 3), EPOCH - 1)).isEmpty();
    assertThat(PairOverride.selectAddedVoters(log, List.of(2, 5, 4, 3), EPOCH)).isEmpty();
  }

  static LogEntry createMembershipEntry(long index, List<Integer> voters, List<Integer> learners) {
    ByteWriter payload = new ByteWriter();
    new Membership(voters, learners, EPOCH).writeTo(payload);
    return new LogEntry(index, 2, LogEntry.Kind.MEMBERSHIP, payload.toByteArray());
  }
}
