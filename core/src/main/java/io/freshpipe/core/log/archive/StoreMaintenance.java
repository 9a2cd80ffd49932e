package io.freshpipe.core.log.archive;

import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogHost;
import io.freshpipe.core.storage.history.SegmentDownloads;
import io.freshpipe.core.storage.objects.AcceptedLosses;
import io.freshpipe.core.storage.objects.CollectionTask;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.ObjectRepair;
import io.freshpipe.core.storage.objects.RelatedManifests;
import io.freshpipe.core.storage.objects.StoredMetadata;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.ErasureProgress;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A replica's use of the object store. Every replica follows the committed manifest. The leader
 * also uploads segments, commits them, stores the manifest and collects unused objects, one step at
 * a time.
 */
public final class StoreMaintenance {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Leaves a backup the time to pin a manifest before the next one replaces it. */
  private static final long MANIFEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Replaces both the interval of collections and the delay of deletions at the end of an erasure.
   */
  private static final long PURGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Object Lock may refuse a deletion for days. */
  private static final long REFUSED_PURGE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long SEARCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ObjectPurge purge = new ObjectPurge();
  private final ArchivedLog log;
  private final RaftGroup group;
  private final LogHost host;
  private final TailUploader tails;
  private final ObjectStorage storage;
  private final ManifestFence fence;
  private final ObjectScrubber scrubber;
  private final LongSupplier restartOffset;
  private final Map<ObjectKey, Long> unusedSinceNanos = new LinkedHashMap<>();
  private List<StoredObject> storedSuspects = List.of();
  private @Nullable ObjectKey storedKey;
  private ObjectManifest storedManifest = ObjectManifest.EMPTY;
  // The manifest when the current damage was found. Uploads then replace its evidence of shared
  // offsets.
  private @Nullable ObjectManifest damagedManifest;
  private long nextSearchNanos;
  private long firstValidVersion;
  private boolean isBusy;
  private long uploadCount;
  private long retryNanos;
  private long nextManifestNanos;
  private long nextCollectionNanos;
  private long nextPurgeNanos;

  /** {@code restartOffset} returns the offset after which a restart would read history. */
  public StoreMaintenance(
      ArchivedLog log, LogHost host, TailUploader tails, LongSupplier restartOffset) {
    this.log = log;
    this.host = host;
    this.tails = tails;
    group = log.getGroup();
    storage = tails.getStorage();
    fence = new ManifestFence(group, host);
    scrubber = new ObjectScrubber(storage, group.getGroupId());
    this.restartOffset = storage.keepsRestartInput() ? restartOffset : () -> Long.MAX_VALUE;
    nextCollectionNanos =
        host.getNowNanos()
            + host.getRuntime().random().nextLong(storage.getCollectionIntervalNanos());
    tails.addLog(log);
  }

  public void close() {
    tails.removeLog(log);
  }

  public boolean hasPurgedObjects(long erasureId) {
    return purge.isFinished(erasureId);
  }

  /** Returns null unless this leader's purge of objects is overdue, or waits for a seal. */
  public @Nullable String findPurgeWaitReason() {
    if (!group.isLeader()) {
      return null;
    }
    if (purge.getVersionFailure() != null) {
      return "partition %d cannot delete the noncurrent versions that the bucket's versioning keeps; permit s3:ListBucketVersions and s3:DeleteObjectVersion, or wait until Object Lock releases them: %s"
          .formatted(group.getGroupId(), purge.getVersionFailure());
    }
    int overdueCount = purge.countOverdueKeys(host.getNowNanos());
    if (overdueCount > 0) {
      return "partition %d has yet to replace or delete %d objects; the object store is slow"
          .formatted(group.getGroupId(), overdueCount);
    }
    return purge.getNeededTailCount() == 0
        ? null
        : "partition %d deletes %d log tails from the object store after the next seal of their records"
            .formatted(group.getGroupId(), purge.getNeededTailCount());
  }

  public StoreStatus describeLeader() {
    ObjectManifest manifest = log.getManifests().getManifest(group.getCommitIndex());
    return new StoreStatus(
        manifest.objects().stream().mapToLong(StoredObject::sizeBytes).sum(),
        Math.max(0, log.getSealedMark().getOffset() - manifest.getLastOffset()),
        log.getHistory().getDamagedObjects().listObjects(manifest).size(),
        tails.getFailureNanos());
  }

  /** Returns whether this leader has stored a manifest that reaches {@code offset}. */
  public boolean hasStoredOffset(long offset) {
    return storedKey != null && storedManifest.getLastOffset() >= offset;
  }

  public void runHousekeeping(long nowNanos) {
    tails.uploadIfDue(nowNanos);
    if (!log.getHistory().isLoaded()) {
      return;
    }
    // An earlier manifest would evict the segment that the last one has added.
    ObjectManifest durable = log.getManifests().findLastManifest(group.getDurableCommitIndex());
    if (durable != null) {
      log.getHistory().getDamagedObjects().logDamage(durable);
    }
    long timeMillis = host.getTrustedTimeMillis();
    log.getHistory()
        .followManifest(
            new SegmentDownloads.Target(
                durable == null || timeMillis == 0 ? ObjectManifest.EMPTY : durable,
                timeMillis - storage.localHistoryMillis(),
                restartOffset,
                group.isLeader()));
    if (!isBusy && nowNanos >= retryNanos) {
      storeSuspects();
    }
    if (!isBusy && nowNanos >= retryNanos && group.canPropose() && hasCommittedInTerm()) {
      ObjectManifest committed = log.getManifests().findLastManifest(group.getCommitIndex());
      StoredMetadata metadata = tails.findCurrentMetadata();
      if (committed != null && metadata != null) {
        if (fence.needsListing()) {
          listManifests(committed, metadata.history());
        } else if (fence.tryPass(metadata.history())) {
          startLeaderStep(committed, metadata, nowNanos);
        }
      }
    }
  }

  /** Until then, a later leader may commit an object that this log lacks. */
  private boolean hasCommittedInTerm() {
    long index = group.getCommitIndex();
    return group.getTerm()
        == (index > group.getSnapshot().index()
            ? group.getEntry(index).term()
            : group.getSnapshot().term());
  }

  private void startLeaderStep(ObjectManifest manifest, StoredMetadata metadata, long nowNanos) {
    ClusterHistory history = metadata.history();
    HistoryId historyId = history.getCurrentId();
    ObjectKey key = storedKey;
    ErasureProgress erasures = host.getCatalog().getErasureProgress();
    long erasureId = erasures.isBatchRunning() ? erasures.batchId() : 0;
    boolean isPurging =
        erasures.isBatchRunning()
            && erasures.rebuiltId() == erasureId
            && !purge.isFinished(erasureId)
            && manifest.getLastOffset() >= log.getWalPurger().getPurgeOffset()
            && log.getHistory().getUploads().findUnerasedObject(manifest, erasureId) == null;
    if (history.firstValidVersion() != firstValidVersion) {
      firstValidVersion = history.firstValidVersion();
      // A collection finds the objects that were deleted since the disks were copied.
      nextCollectionNanos = nowNanos;
      forgetRelatedManifests();
    }
    boolean isDamaged = !log.getHistory().getDamagedObjects().listObjects(manifest).isEmpty();
    if (!isDamaged) {
      forgetRelatedManifests();
    }
    boolean isCollectionDue =
        nowNanos >= nextCollectionNanos || (isPurging && nowNanos >= nextPurgeNanos);
    if (key == null
        || key.term() != group.getTerm()
        || !key.owner().equals(historyId)
        || (!manifest.equals(storedManifest)
            && (isCollectionDue || nowNanos >= nextManifestNanos))) {
      nextManifestNanos = nowNanos + MANIFEST_INTERVAL_NANOS;
      storeManifest(
          manifest,
          metadata,
          createKey(
              ObjectKey.Kind.MANIFESTS,
              historyId,
              group.getCommitIndex(),
              manifest.getLastOffset()));
    } else if (isCollectionDue) {
      startCollection(key, history, isPurging ? erasureId : 0, nowNanos);
    } else if (isDamaged && nowNanos >= nextSearchNanos) {
      nextSearchNanos = nowNanos + SEARCH_INTERVAL_NANOS;
      readRelatedManifests(manifest, metadata);
    } else {
      isBusy =
          log.getHistory()
              .getUploads()
              .tryStartUpload(
                  manifest,
                  host.getCatalog(),
                  host.getTrustedTimeMillis(),
                  lastOffset ->
                      createKey(ObjectKey.Kind.SEGMENTS, historyId, ++uploadCount, lastOffset),
                  object -> handleUpload(object, manifest, metadata),
                  this::handleFailure);
      if (!isBusy && scrubber.hasDueObjects()) {
        submitTask(scrubber.takeNextCheck(), this::recordCheck);
      }
    }
  }

  private void recordCheck(ObjectScrubber.Result result) {
    StoredObject segment = result.segment();
    if (segment != null && result.isIntact()) {
      log.getHistory().getDamagedObjects().recordVerified(segment);
    } else if (segment != null) {
      log.getHistory().getDamagedObjects().recordCorrupt(segment);
    }
  }

  private void listManifests(ObjectManifest committed, ClusterHistory history) {
    long term = group.getTerm();
    forgetRelatedManifests();
    submitTask(
        fence.createListingTask(storage.store(), history),
        listing -> fence.recordListing(term, listing, committed, history),
        fence::recordListingFailure);
  }

  private void readRelatedManifests(ObjectManifest manifest, StoredMetadata metadata) {
    ObjectManifest evidence = damagedManifest == null ? manifest : damagedManifest;
    damagedManifest = evidence;
    RelatedManifests.Reader reader =
        new RelatedManifests.Reader(storage.store(), tails.getMetadataDecoder(), metadata);
    submitTask(
        () -> reader.readManifests(group.getGroupId(), evidence),
        log.getHistory().getUploads()::setRelatedManifests);
  }

  private void forgetRelatedManifests() {
    damagedManifest = null;
    nextSearchNanos = 0;
    log.getHistory().getUploads().setRelatedManifests(null);
  }

  private void storeSuspects() {
    List<StoredObject> suspects = log.getHistory().getDamagedObjects().listCorruptObjects();
    if (!storedSuspects.containsAll(suspects)) {
      submitTask(
          () -> {
            for (StoredObject suspect : suspects) {
              suspect.createKey(group.getGroupId()).markSuspect(storage.store());
            }
            return suspects;
          },
          _ -> storedSuspects = suspects);
    }
  }

  private void handleUpload(StoredObject object, ObjectManifest manifest, StoredMetadata metadata) {
    isBusy = false;
    for (StoredObject damaged : log.getHistory().getDamagedObjects().listObjects(manifest)) {
      // The backups that name an accepted loss stay damaged.
      if (!damaged.equals(object)
          && !AcceptedLosses.isAccepted(
              host.getCatalog().getErasures(), damaged, group.getGroupId())
          && damaged.firstOffset() == object.firstOffset()
          && damaged.lastOffset() == object.lastOffset()) {
        ObjectRepair repair =
            new ObjectRepair(damaged, object, host.getTrustedTimeMillis(), metadata);
        submitTask(
            () -> {
              repair.writeObject(storage.store(), group.getGroupId());
              return object;
            },
            this::commitObject);
        return;
      }
    }
    commitObject(object);
  }

  private void commitObject(StoredObject object) {
    // The leader of a term in between may have deleted it.
    if (object.term() == group.getTerm()
        && !log.getManifests().getManifest(group.getLastIndex()).containsObject(object)) {
      log.getManifests().proposeObject(object);
    }
  }

  private void storeManifest(ObjectManifest manifest, StoredMetadata metadata, ObjectKey key) {
    submitTask(
        () -> {
          manifest.writeObject(storage.store(), key, tails.storeMetadata(metadata));
          return key;
        },
        _ -> {
          storedKey = key;
          storedManifest = manifest;
        });
  }

  private void startCollection(
      ObjectKey key, ClusterHistory history, long erasureId, long nowNanos) {
    long delayNanos = erasureId == 0 ? storage.getDeletionDelayNanos() : PURGE_INTERVAL_NANOS;
    Set<ObjectKey> expiredKeys =
        unusedSinceNanos.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() >= delayNanos)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    submitTask(
        new CollectionTask(
            storage.store(),
            key,
            storedManifest,
            history,
            expiredKeys,
            host.getSplit(),
            /* deletesVersions= */ host.getCatalog().getErasureProgress().batchId() > 0),
        result -> {
          scheduleNextCollection();
          tails.setCollectionProblem(log, null);
          unusedSinceNanos.keySet().retainAll(result.unusedKeys());
          result.unusedKeys().forEach(unused -> unusedSinceNanos.putIfAbsent(unused, nowNanos));
          log.getHistory().getDamagedObjects().setMissingObjects(result.lostObjects());
          scrubber.selectObjects(
              result,
              log.getHistory().getDamagedObjects().listCorruptObjects(),
              host.getTrustedTimeMillis());
          if (!result.isManifestStored()) {
            storedKey = null;
            tails.forgetUploads();
          } else if (erasureId != 0) {
            purge.recordCollection(erasureId, key.term(), result, nowNanos);
            if (purge.getVersionFailure() != null) {
              nextPurgeNanos = host.getNowNanos() + REFUSED_PURGE_INTERVAL_NANOS;
            }
          }
        },
        cause -> {
          scheduleNextCollection();
          tails.setCollectionProblem(
              log, cause instanceof MalformedDataException ? cause.getMessage() : null);
        });
  }

  /** The intervals start at a collection's end, so that a slow one leaves time for uploads. */
  private void scheduleNextCollection() {
    nextCollectionNanos = host.getNowNanos() + storage.getCollectionIntervalNanos();
    nextPurgeNanos = host.getNowNanos() + PURGE_INTERVAL_NANOS;
  }

  private <T> void submitTask(SlicedTask<T> task, Consumer<T> onSuccess) {
    submitTask(task, onSuccess, _ -> {});
  }

  private <T> void submitTask(
      SlicedTask<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    isBusy = true;
    host.getScheduler()
        .submitTask(
            WorkClass.STORE_TRANSFER,
            group.getGroupId(),
            task,
            result -> {
              isBusy = false;
              onSuccess.accept(result);
            },
            cause -> {
              handleFailure(cause);
              onFailure.accept(cause);
            });
  }

  private void handleFailure(Exception cause) {
    isBusy = false;
    retryNanos = host.getNowNanos() + RETRY_DELAY_NANOS;
    // A collection that keeps failing must leave turns to uploads.
    nextCollectionNanos = Math.max(nextCollectionNanos, retryNanos + RETRY_DELAY_NANOS);
    tails.logFailure(cause);
  }

  private ObjectKey createKey(
      ObjectKey.Kind kind, HistoryId historyId, long sequence, long lastOffset) {
    return new ObjectKey(
        kind, group.getGroupId(), historyId, group.getTerm(), sequence, lastOffset);
  }
}
