package io.freshpipe.core.log.archive;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.consensus.raft.RaftGroup;
import io.freshpipe.core.log.state.LogHost;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ClusterHistory;
import java.io.IOException;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a leader from writing or deleting objects while its history includes a manifest that its
 * log does not continue. Such a log is from an old disk. The recorded loss invalidates the
 * manifest's history id, which protects its objects.
 */
final class ManifestFence {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManifestFence.class);
  private static final Comparator<StoredObject> UPLOAD_ORDER =
      Comparator.comparingLong(StoredObject::term).thenComparingLong(StoredObject::sequence);

  /** A manifest counts as corrupt after this many listings in a row that could not read it. */
  private static final int MAX_READ_FAILURE_COUNT = 20;

  private final RaftGroup group;
  private final LogHost host;
  private long listedTerm;
  private long listedNanos;
  private @Nullable ObjectKey conflict;
  private boolean isLossReported;
  private int readFailureCount;

  ManifestFence(RaftGroup group, LogHost host) {
    this.group = group;
    this.host = host;
  }

  /** The newest manifest of the history in the store, if any, and its objects. */
  record Listing(@Nullable ObjectKey newest, ObjectManifest manifest) {}

  /** The store has listed the newest manifest, but failed to read it. */
  private static final class UnreadableManifestException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableManifestException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Returns the task that blocks on the store. */
  SlicedTask<Listing> createListingTask(ObjectStore store, ClusterHistory history) {
    int partition = group.getGroupId();
    boolean skipsUnreadable = readFailureCount >= MAX_READ_FAILURE_COUNT;
    return () -> readListing(store, partition, history, skipsUnreadable);
  }

  void recordListingFailure(Exception cause) {
    readFailureCount = cause instanceof UnreadableManifestException ? readFailureCount + 1 : 0;
  }

  private static Listing readListing(
      ObjectStore store, int partition, ClusterHistory history, boolean skipsUnreadable)
      throws IOException {
    ObjectKey newest =
        ObjectKey.findNewest(
            ObjectKey.listKeys(store, ObjectKey.Kind.MANIFESTS, partition), history);
    try {
      return new Listing(
          newest, newest == null ? ObjectManifest.EMPTY : ObjectManifest.readObject(store, newest));
    } catch (MalformedDataException _) {
      // Only a leader that passes the fence replaces a corrupt manifest.
      return new Listing(newest, ObjectManifest.EMPTY);
    } catch (IOException e) {
      if (!skipsUnreadable) {
        throw new UnreadableManifestException(e);
      }
      return new Listing(newest, ObjectManifest.EMPTY);
    }
  }

  boolean needsListing() {
    return listedTerm != group.getTerm();
  }

  /** Takes a listing from before the leader of {@code term} stored a manifest. */
  void recordListing(long term, Listing listing, ObjectManifest committed, ClusterHistory history) {
    readFailureCount = 0;
    if (term != group.getTerm() || !group.isLeader()) {
      return;
    }
    listedTerm = term;
    listedNanos = host.getNowNanos();
    isLossReported = false;
    ObjectKey newest = listing.newest();
    // An unlisted child has only copies, and may replace a discarded one.
    boolean isContinued =
        newest == null
            || group.getGroupId() >= host.getSplit().getPartitionCount()
            || (newest.term() < term
                && newest.sequence() < group.getTermStartIndex()
                && !hasLaterUpload(listing.manifest(), committed, history));
    conflict = isContinued ? null : newest;
  }

  /**
   * An old log can reach any term and index while the store is absent, but commits no object before
   * it has passed this fence. Objects from before a restore have the terms of another log.
   */
  private static boolean hasLaterUpload(
      ObjectManifest stored, ObjectManifest committed, ClusterHistory history) {
    StoredObject lastUpload =
        committed.objects().stream()
            .filter(object -> object.historyId().metadataVersion() >= history.firstValidVersion())
            .max(UPLOAD_ORDER)
            .orElse(null);
    return stored.objects().stream()
        .filter(object -> history.isValid(object.historyId()))
        .anyMatch(object -> lastUpload == null || UPLOAD_ORDER.compare(object, lastUpload) > 0);
  }

  /** Returns whether the leader may change the store. Otherwise, it reports the loss. */
  boolean tryPass(ClusterHistory history) {
    if (conflict == null || !history.isValid(conflict.owner())) {
      return true;
    }
    // Without a later proof, the manifest could be that of a newer leader.
    if (!isLossReported && group.getProofNanos() > listedNanos) {
      isLossReported = true;
      LOGGER.warn(
          "The log of partition {} is older than {} in the object store",
          group.getGroupId(),
          conflict.format());
      host.getLocalHistory().reportLoss(group.getGroupId());
    }
    return false;
  }
}
