package io.freshpipe.core.storage.history;

import static io.freshpipe.core.storage.history.TestLog.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.storage.history.SegmentSharing.PeerOffer;
import io.freshpipe.core.storage.history.SegmentSharing.Role;
import io.freshpipe.core.storage.history.SegmentSharing.Settings;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SegmentSharingTest {
  private static final int LEADER_ID = 1;
  private static final int MERGE_INPUT_COUNT = 8;

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestLog log = new TestLog();
  private final TestReplica leader = new TestReplica();
  private final TestReplica follower = new TestReplica();
  private final List<SegmentOffer> offers = new ArrayList<>();

  @BeforeEach
  void assignRoles() {
    Settings settings =
        new Settings(
            100,
            TimeUnit.SECONDS.toNanos(100),
            offer -> offers.add(SegmentOffer.decode(offer.encode())));
    leader.history.getSharing().setSettings(settings);
    leader.history.getSharing().setRole(Role.OFFERS);
    follower.history.getSharing().setSettings(settings);
    follower.history.getSharing().setRole(Role.COPIES);
    follower.peers.put(LEADER_ID, leader.files);
  }

  @Test
  void followerCopiesLiveAndBackfillSeals() throws IOException {
    for (int i = 0; i < 3; i++) {
      List<RecordBatch> batches = log.appendRandomBatch(random, START_MILLIS + i, 3000);
      leader.sealBatches(batches);
      assertThat(tryCopySeal(offers.getLast(), batches)).isTrue();
    }

    follower.assertMatches(log);
  }

  @Test
  void smallSealIsNotOffered() {
    leader.sealBatches(log.appendRandomBatch(random, START_MILLIS, 99));

    assertThat(offers).isEmpty();
    assertThat(follower.history.getSharing().expectsOffer(99)).isFalse();
  }

  @Test
  void fileThatDiffersFromTheLeadersLogIsNotCopied() {
    List<RecordBatch> batches = log.appendRandomBatch(random, START_MILLIS, 3000);
    List<RecordBatch> leaderBatches = cloneBatches(batches);
    leader.history.sealBatches(leaderBatches, () -> {}, _ -> {});
    // The first slice takes the digest, and the encoder reads the records later.
    leader.executor.runSlice();
    changeEventTime(leaderBatches.getFirst());
    leader.executor.runUntilIdle();

    assertThat(tryCopySeal(offers.getLast(), batches)).isFalse();
    assertThat(follower.files.listAllFiles()).isEmpty();
  }

  @Test
  void sealOfALogThatDiffersFromTheFollowersIsNotCopied() {
    List<RecordBatch> batches = log.appendRandomBatch(random, START_MILLIS, 3000);
    List<RecordBatch> leaderBatches = cloneBatches(batches);
    changeEventTime(leaderBatches.getFirst());
    leader.sealBatches(leaderBatches);

    assertThat(offers.getLast().digest()).isNotEqualTo(RecordDigest.UNKNOWN);
    assertThat(tryCopySeal(offers.getLast(), batches)).isFalse();
  }

  @Test
  void fileThatIsDamagedAfterTheOfferIsNotCopied() {
    List<RecordBatch> batches = log.appendRandomBatch(random, START_MILLIS, 3000);
    leader.sealBatches(batches);
    leader.files.corruptByte(leader.files.listAllFiles().getFirst().name(), 100);

    assertThat(tryCopySeal(offers.getLast(), batches)).isFalse();
    assertThat(follower.files.listAllFiles()).isEmpty();
  }

  @Test
  void sealUnderOtherErasuresOrKeysIsNotCopied() {
    List<RecordBatch> batches = log.appendRandomBatch(random, START_MILLIS, 3000);
    leader.sealBatches(batches);
    long sequence = offers.getLast().sequence();
    long digest = offers.getLast().digest();

    assertThat(tryCopySeal(new SegmentOffer(1, 3000, sequence, digest, 5, 0, false), batches))
        .isFalse();
    assertThat(tryCopySeal(new SegmentOffer(1, 3000, sequence, digest, 0, 8, false), batches))
        .isFalse();
    assertThat(tryCopySeal(new SegmentOffer(1, 3000, sequence, digest, 0, 0, false), batches))
        .isTrue();
  }

  @Test
  void abandonedCopyDelaysAnErasureUntilItHasLeftNoFile() {
    List<RecordBatch> batches = log.appendRandomBatch(random, START_MILLIS, 3000);
    leader.sealBatches(batches);
    CompletableFuture<Boolean> result = startCopy(offers.getLast(), batches);
    follower.executor.runSlice();
    follower.executor.runSlice();

    follower.history.getSharing().abandonSealCopy();

    assertThat(follower.history.hasUnerasedUnusedFiles()).isTrue();
    follower.executor.runUntilIdle();
    assertThat(follower.history.hasUnerasedUnusedFiles()).isFalse();
    assertThat(follower.files.listAllFiles()).isEmpty();
    assertThat(result).isNotDone();
  }

  @Test
  void followerWaitsForAMergeAndCopiesIt() throws IOException {
    sealMergeInputs(/* hasEqualLogs= */ true);
    runTicks(follower, 5);
    assertThat(follower.files.listAllFiles()).hasSize(MERGE_INPUT_COUNT);

    offerMerge();
    long readBytes = leader.files.getReadBytes();
    runTicks(follower, 2);

    assertThat(follower.files.listAllFiles()).hasSize(1);
    assertThat(leader.files.getReadBytes() - readBytes).isEqualTo(follower.files.getUsedBytes());
    follower.assertMatches(log);
  }

  @Test
  void followerMergesByItselfAfterTheDelay() throws IOException {
    sealMergeInputs(/* hasEqualLogs= */ true);

    runTicks(follower, 13);

    assertThat(follower.files.listAllFiles()).hasSize(1);
    follower.assertMatches(log);
  }

  @Test
  void followerMergesByItselfAtOnceIfTheLeadersInputsDiffer() throws IOException {
    sealMergeInputs(/* hasEqualLogs= */ false);
    offerMerge();

    runTicks(follower, 3);

    assertThat(follower.files.listAllFiles()).hasSize(1);
    follower.assertMatches(log);
  }

  private void sealMergeInputs(boolean hasEqualLogs) {
    for (int i = 0; i < MERGE_INPUT_COUNT; i++) {
      List<TestEvent> events =
          Stream.generate(() -> TestEvent.createRandom(random, START_MILLIS)).limit(200).toList();
      List<RecordBatch> batches = log.appendBatch(START_MILLIS, /* backfill= */ true, events);
      List<RecordBatch> leaderBatches = cloneBatches(batches);
      if (!hasEqualLogs) {
        changeEventTime(leaderBatches.getFirst());
      }
      leader.sealBatches(leaderBatches);
      follower.sealBatches(batches);
    }
  }

  private void offerMerge() {
    runTicks(leader, 2);
    assertThat(offers.getLast().isMerge()).isTrue();
    follower.history.getSharing().addOffer(LEADER_ID, offers.getLast());
  }

  private void runTicks(TestReplica replica, int tickCount) {
    replica.runTicks(tickCount, log.getLastOffset(), START_MILLIS);
  }

  private boolean tryCopySeal(SegmentOffer offer, List<RecordBatch> batches) {
    return follower.awaitResult(startCopy(offer, batches));
  }

  private CompletableFuture<Boolean> startCopy(SegmentOffer offer, List<RecordBatch> batches) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    if (!follower
        .history
        .getSharing()
        .tryCopySeal(
            new PeerOffer(LEADER_ID, offer),
            batches,
            () -> result.complete(true),
            () -> result.complete(false))) {
      result.complete(false);
    }
    return result;
  }

  private static List<RecordBatch> cloneBatches(List<RecordBatch> batches) {
    return batches.stream().map(batch -> RecordBatch.decode(batch.payload().clone())).toList();
  }

  /** Flips one bit, as faulty memory would. */
  private static void changeEventTime(RecordBatch batch) {
    RecordCursor record = new RecordCursor();
    batch.resetCursor(record);
    record.next();
    batch.payload()[record.getEventIdStart() + record.getEventIdLength()] ^= 1;
  }
}
