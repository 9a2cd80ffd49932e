package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.WriteResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream's retention is extended after a cold copy, whose event then outlives the former one. */
class ColdCopyRetentionTest {
  private static final String STREAM =
      "streams: {logins: {retention: %s, fields: {card: string}, keys: {card: card}}}\n";
  private static final String VIEW =
      "views: {logins: {version: 1, entity: card, features: {total: {stream: logins, function: count, window: 10m}}}}";

  @AutoClose private final RestoreFixture fixture = new RestoreFixture(3, 0, 1);
  private final DirectedCluster test = fixture.test;
  private RestoreFixture.Backup backup;

  @BeforeEach
  void extendRetentionAfterTheBackup() {
    test.applyPipeline(1, STREAM.formatted("30s"));
    Map<String, Object> login =
        Map.of("event_id", "a", "event_time", test.timeline.getWallMillis(), "card", "c");
    assertThat(test.writeEvents(test.connectClient(), "logins", List.of(login)))
        .allMatch(WriteResult::isAcknowledged);
    backup = fixture.takeBackup();
    fixture.startNodes(fixture.listNodeIds());
    test.applyPipeline(1, STREAM.formatted("10m"));
    test.timeline.runFor(90 * SECOND);
    fixture.stopNodes(fixture.listNodeIds());
  }

  @Test
  void restartKeepsTheEvent() {
    assertEventIsRetainedAfterStart();
  }

  @Test
  void restoreKeepsTheEventUntilTheApplyIsRepeated() throws IOException {
    fixture.restoreDisks(backup, fixture.listNodeIds());
    fixture.markRestored(fixture.listNodeIds(), 1);

    assertEventIsRetainedAfterStart();
  }

  @Test
  void retentionContinuesAnHourAfterTheRestore() throws IOException {
    fixture.restoreDisks(backup, fixture.listNodeIds());
    fixture.markRestored(fixture.listNodeIds(), 1);
    fixture.startNodes(fixture.listNodeIds());
    test.timeline.runFor(10 * SECOND);
    ClusterMetadata metadata = test.cluster.getNewestMetadata();
    long horizon = metadata.catalog().findStream("logins").retentionHorizon();

    test.cluster.getMachines().forEach(machine -> machine.setWallErrorMillis(3_600_000));
    test.timeline.runFor(30 * SECOND);

    assertThat(test.cluster.getNewestMetadata().catalog().findStream("logins").retentionHorizon())
        .isGreaterThan(horizon);
  }

  private void assertEventIsRetainedAfterStart() {
    fixture.startNodes(fixture.listNodeIds());
    test.timeline.runFor(30 * SECOND);
    test.applyPipeline(1, STREAM.formatted("10m") + VIEW);
    test.waitUntilReady("logins", 1);

    assertThat(
            test.readKey(test.connectClient(), new KeyRead("logins", "c"))
                .features()
                .getValue("total"))
        .isEqualTo(1L);
  }
}
