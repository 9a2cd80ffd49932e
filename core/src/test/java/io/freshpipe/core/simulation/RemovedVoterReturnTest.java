package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.Session;
import io.freshpipe.client.WriteResult;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The execution of journal/two-failures.md in which a quorum with a removed voter loses data. */
class RemovedVoterReturnTest {
  private static final String KEY = "c-1";

  @AutoClose private final RestoreFixture fixture = new RestoreFixture(3, 0, 1);
  private final DirectedCluster test = fixture.test;

  @Test
  void pairResumesWithEveryAcknowledgedEventAfterAnOldDisk() {
    fixture.writeEvents(new Session(), KEY, 1);
    test.cutLinks(List.of(3), List.of(1, 2));
    test.timeline.runFor(13 * Timeline.SECOND);
    SimulatedMachine machine = fixture.getMachine(1);
    SimulatedDisk oldDisk = machine.getDisk().copy();
    test.restoreLinks();
    test.cutLinks(List.of(2), List.of(1, 3));
    long acknowledgedCount =
        fixture.tryWriteEvents(test.connectClient(), new Session(), KEY, 1).stream()
            .filter(WriteResult::isAcknowledged)
            .count();

    fixture.stopNodes(List.of(1, 3));
    machine.replaceDisk(oldDisk);
    test.restoreLinks();
    fixture.startNodes(List.of(1));

    ReadResult result = fixture.readKey(test.connectClient(), new Session(), KEY);
    assertThat(result.status()).isEqualTo(ReadStatus.FRESH);
    assertThat(result.offset()).isGreaterThanOrEqualTo(1 + acknowledgedCount);
  }
}
