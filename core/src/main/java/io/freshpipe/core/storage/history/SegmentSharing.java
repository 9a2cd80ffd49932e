package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a partition's leader seal and merge for its followers, which copy the files. Event loop
 * only. See journal/shared-segments.md.
 *
 * <p>One faulty encoder must not damage all three copies. So the leader decodes each file, and
 * offers it with the {@link RecordDigest} that both the file and its log have. A follower copies it
 * only if its own log has that digest too, and if it would apply the same erasures and keep the
 * same keys. In every other case, and after any failure, it encodes the records itself.
 */
public final class SegmentSharing {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentSharing.class);
  private static final int MAX_OFFER_COUNT = 8;

  private final SegmentSet segments;
  private final NodeRuntime runtime;
  private final TaskGroup tasks;
  private final HistoryResources resources;
  private final ArrayDeque<PeerOffer> sealOffers = new ArrayDeque<>(0);
  private final ArrayDeque<PeerOffer> mergeOffers = new ArrayDeque<>(0);
  private Settings settings = new Settings(0, 0, _ -> {});
  private Role role = Role.ALONE;
  private @Nullable SealCopy sealCopy;
  // When a planned merge stops waiting for an offer, or the highest value if none is waiting.
  private long mergeDeadlineNanos = Long.MAX_VALUE;

  /** What a replica does with its peers' segments. */
  public enum Role {
    ALONE,
    OFFERS,
    COPIES
  }

  /**
   * Constants of a partition.
   *
   * @param minRecordCount a smaller segment costs less to encode than to copy
   * @param maxMergeDelayNanos how long a follower waits for the offer of a merge
   * @param sendOffer sends an offer to the peers
   */
  public record Settings(
      long minRecordCount, long maxMergeDelayNanos, Consumer<SegmentOffer> sendOffer) {}

  /** An offer, and the node that has its file. */
  public record PeerOffer(int peerId, SegmentOffer offer) {}

  /** A cancelled task could leave a published file that no {@link SegmentSet} has. */
  private static final class SealCopy implements SlicedTask<FetchTask.Result> {
    final FetchTask fetch;
    volatile boolean isAbandoned;

    SealCopy(FetchTask fetch) {
      this.fetch = fetch;
    }

    @Override
    public FetchTask.@Nullable Result runSlice() throws IOException {
      if (isAbandoned) {
        throw new IOException("the replica no longer waits for the copy");
      }
      return fetch.runSlice();
    }

    @Override
    public void close() throws IOException {
      fetch.close();
    }
  }

  SegmentSharing(
      SegmentSet segments, NodeRuntime runtime, TaskGroup tasks, HistoryResources resources) {
    this.segments = segments;
    this.runtime = runtime;
    this.tasks = tasks;
    this.resources = resources;
  }

  public void setSettings(Settings newSettings) {
    settings = newSettings;
  }

  public void setRole(Role newRole) {
    role = newRole;
  }

  /** Returns whether the leader will offer a seal of {@code recordCount} records. */
  public boolean expectsOffer(long recordCount) {
    return role == Role.COPIES && recordCount >= settings.minRecordCount();
  }

  public void addOffer(int peerId, SegmentOffer offer) {
    ArrayDeque<PeerOffer> offers = offer.isMerge() ? mergeOffers : sealOffers;
    if (offers.size() == MAX_OFFER_COUNT) {
      offers.removeFirst();
    }
    offers.addLast(new PeerOffer(peerId, offer));
  }

  public boolean hasOffers() {
    return !sealOffers.isEmpty() || !mergeOffers.isEmpty();
  }

  /**
   * Removes and returns the next seal that ends after {@code sealedOffset}, unless it ends after
   * {@code maxOffset}.
   */
  public @Nullable PeerOffer pollSealOffer(long sealedOffset, long maxOffset) {
    while (!sealOffers.isEmpty() && sealOffers.getFirst().offer().lastOffset() <= sealedOffset) {
      sealOffers.removeFirst();
    }
    return pollOffer(sealOffers, maxOffset);
  }

  /**
   * Starts to copy a seal, or returns false. The copy fails unless it has exactly the records of
   * {@code batches}. They are durable before {@code onCopied} runs.
   */
  public boolean tryCopySeal(
      PeerOffer source, List<RecordBatch> batches, Runnable onCopied, Runnable onFailure) {
    if (sealCopy != null || !canCopy(source.offer())) {
      return false;
    }
    SealCopy copy =
        new SealCopy(createFetchTask(source, resources.getCopySpace().getUrgentLimit()));
    sealCopy = copy;
    Consumer<Runnable> endCopy =
        callback -> {
          sealCopy = null;
          if (!copy.isAbandoned) {
            callback.run();
          }
        };
    Consumer<Exception> failCopy =
        cause -> {
          logFailure(source, cause);
          endCopy.accept(onFailure);
        };
    Consumer<Long> fetchIfEqual =
        digest -> {
          if (digest != source.offer().digest()) {
            LOGGER.warn("The log of {} differs from {}", segments.getDirectory().getPath(), source);
            endCopy.accept(onFailure);
            return;
          }
          tasks.submitTask(
              resources.getSealCopyExecutor(),
              WorkClass.RECOVERY,
              copy,
              result -> {
                addCopy(result.segment(), source);
                endCopy.accept(onCopied);
              },
              failCopy);
        };
    tasks.submitTask(
        resources.getExecutor(),
        WorkClass.SEALING,
        new LogDigestTask(batches),
        fetchIfEqual,
        failCopy);
    return true;
  }

  /** Ends {@link #tryCopySeal} without a callback. No copy starts until its task has ended. */
  public void abandonSealCopy() {
    if (sealCopy != null) {
      sealCopy.isAbandoned = true;
    }
  }

  /** Returns whether a copy may still write a file with records that the log no longer has. */
  boolean hasAbandonedCopy() {
    return sealCopy != null && sealCopy.isAbandoned;
  }

  /** Offers a segment that this replica has just sealed. */
  void onSealed(Segment segment) {
    if (sharesSegment(segment)) {
      verifyAndOffer(segment, segment.getLogDigest(), /* isMerge= */ false);
    }
  }

  /** Offers a segment that this replica has just rewritten from {@code inputs}. */
  void onRewritten(Segment segment, List<SegmentRange> inputs) {
    if (inputs.size() > 1 && sharesSegment(segment)) {
      verifyAndOffer(segment, RecordDigest.sumLogDigests(inputs), /* isMerge= */ true);
    }
  }

  /**
   * Returns whether a follower should leave the rewrite of {@code inputs} to its leader for now.
   */
  boolean awaitsMerge(List<SegmentRange> inputs) {
    if (inputs.size() < 2
        || !expectsOffer(inputs.getLast().getLastOffset() - inputs.getFirst().getFirstOffset() + 1)
        || RecordDigest.sumLogDigests(inputs) == RecordDigest.UNKNOWN
        // The search for rewrites stays at a merge that waits.
        || segments.getCoverage().findLastUnerasedOffset(getErasureId()) != 0) {
      mergeDeadlineNanos = inputs.isEmpty() ? Long.MAX_VALUE : mergeDeadlineNanos;
      return false;
    }
    long nowNanos = runtime.clock().getMonotonicNanos();
    mergeDeadlineNanos = Math.min(mergeDeadlineNanos, nowNanos + settings.maxMergeDelayNanos());
    return nowNanos < mergeDeadlineNanos;
  }

  /**
   * Starts the copy of the next offered merge through at most {@code sealedOffset}, or returns
   * false. No other rewrite may run until {@code onEnded}.
   */
  boolean tryCopyMerge(long sealedOffset, Runnable onEnded) {
    PeerOffer source = pollOffer(mergeOffers, sealedOffset);
    if (source == null) {
      return false;
    }
    List<SegmentRange> inputs =
        segments.refreshCoverage().findRanges(source.offer().getName().getOffsets());
    if (inputs.size() < 2) {
      return false;
    }
    // Unless the copy succeeds, the next merge is this replica's own.
    mergeDeadlineNanos = Long.MIN_VALUE;
    if (!canCopy(source.offer()) || RecordDigest.sumLogDigests(inputs) != source.offer().digest()) {
      return false;
    }
    tasks.submitTask(
        resources.getBackgroundFetchExecutor(),
        WorkClass.REPAIR,
        createFetchTask(source, resources.getCopySpace().getBackgroundLimit(true)),
        result -> {
          mergeDeadlineNanos = Long.MAX_VALUE;
          addCopy(result.segment(), source);
          onEnded.run();
        },
        cause -> {
          logFailure(source, cause);
          onEnded.run();
        });
    return true;
  }

  private boolean canCopy(SegmentOffer offer) {
    return offer.digest() != RecordDigest.UNKNOWN
        && offer.erasureId() == getErasureId()
        && offer.partitionCount() == segments.getDirectory().getKeys().partitionCount();
  }

  private boolean sharesSegment(Segment segment) {
    SegmentName name = segment.getName();
    return role == Role.OFFERS
        && name.lastOffset() - name.firstOffset() + 1 >= settings.minRecordCount();
  }

  /** The digests also differ after an erasure, a split or retention has removed a record. */
  private void verifyAndOffer(Segment segment, long logDigest, boolean isMerge) {
    Consumer<Long> sendOffer =
        digest -> {
          segment.setLogDigest(digest == logDigest ? logDigest : RecordDigest.UNKNOWN);
          SegmentName name = segment.getName();
          settings
              .sendOffer()
              .accept(
                  new SegmentOffer(
                      name.firstOffset(),
                      name.lastOffset(),
                      name.sequence(),
                      segment.getLogDigest(),
                      segment.getSummary().erasureId(),
                      segment.getSummary().partitionCount(),
                      isMerge));
        };
    if (logDigest == RecordDigest.UNKNOWN) {
      sendOffer.accept(logDigest);
      return;
    }
    tasks.submitTask(
        isMerge ? resources.getRewriteExecutor() : resources.getExecutor(),
        isMerge ? WorkClass.MAINTENANCE : WorkClass.SEALING,
        new SegmentDigestTask(segment),
        sendOffer,
        // A failed read marks the segment as damaged.
        _ -> sendOffer.accept(RecordDigest.UNKNOWN));
  }

  private FetchTask createFetchTask(PeerOffer source, CopySpace.Limit spaceLimit) {
    SegmentName name = source.offer().getName();
    return new FetchTask(
        segments.getDirectory(),
        runtime.remoteFiles(),
        List.of(name.getOffsets()),
        List.of(),
        new FetchTask.Listing(source.peerId(), List.of(name)),
        segments.allocateSequence(),
        spaceLimit);
  }

  private void addCopy(Segment segment, PeerOffer source) {
    segment.setLogDigest(source.offer().digest());
    segments.addSegment(segment);
  }

  private long getErasureId() {
    return segments.getDirectory().getEraser().maxId();
  }

  private void logFailure(PeerOffer source, Exception cause) {
    LOGGER.debug(
        "Cannot copy {} to {}: {}", source, segments.getDirectory().getPath(), cause.toString());
  }

  private static @Nullable PeerOffer pollOffer(ArrayDeque<PeerOffer> offers, long maxOffset) {
    return offers.isEmpty() || offers.getFirst().offer().lastOffset() > maxOffset
        ? null
        : offers.removeFirst();
  }
}
