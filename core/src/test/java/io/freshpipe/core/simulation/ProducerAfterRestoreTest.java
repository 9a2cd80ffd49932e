package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Session;
import io.freshpipe.client.WriteResult;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A restore has discarded a producer's event. See
 * journal/bugs/backup-and-restore/producer-unaware-of-restore.md.
 */
class ProducerAfterRestoreTest {
  private static final String CARD = "c-1";

  @AutoClose private final RestoreFixture fixture = new RestoreFixture(3, 0, 1);
  private final Session session = new Session();

  private static final class MissingNoticeError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @BeforeEach
  void restoreBackup() throws IOException {
    RestoreFixture.Backup backup = fixture.takeBackup();
    fixture.startNodes(fixture.listNodeIds());
    fixture.writeEvents(session, CARD, 1);
    fixture.stopNodes(fixture.listNodeIds());
    fixture.restoreDisks(backup, fixture.listNodeIds());
    fixture.markRestored(fixture.listNodeIds(), 1);
    fixture.startNodes(fixture.listNodeIds());
  }

  @Test
  void producerWithASessionLearnsOfItAtItsNextRead() {
    fixture.writeEvents(session, CARD, 1);

    fixture.assertRefusedOnce(fixture.test.connectClient(), session, CARD);
  }

  @Test
  @ExpectedToFail(
      value = "Its request equals that of a new producer, whose write must succeed",
      withExceptions = MissingNoticeError.class)
  void producerWithoutASessionLearnsOfItAtItsNextWrite() {
    List<WriteResult> results =
        fixture.tryWriteEvents(fixture.test.connectClient(), new Session(), CARD, 1);

    if (results.getFirst().isAcknowledged() && results.getFirst().error() == null) {
      throw new MissingNoticeError();
    }
    assertThat(results.getFirst().error()).contains("restored");
  }
}
