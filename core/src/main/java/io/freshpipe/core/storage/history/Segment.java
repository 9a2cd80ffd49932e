package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A published segment file, with its health and its pin count. Thread-safe. */
final class Segment {
  private static final Logger LOGGER = LoggerFactory.getLogger(Segment.class);

  /** A file that failed with an I/O error may be intact, so it is verified again later. */
  enum Health {
    INTACT,
    UNREADABLE,
    CORRUPT
  }

  private final SegmentDirectory directory;
  private final SegmentName name;
  private final long sizeBytes;
  private final AtomicInteger pinCount = new AtomicInteger();
  private volatile SegmentSummary summary;
  private volatile Health health = Health.INTACT;
  private volatile long verifiedMillis;
  private volatile boolean isUpgradeRequested;
  private volatile boolean isUploadDue;
  private volatile long logDigest = RecordDigest.UNKNOWN;
  // Immutable. LookupCache replaces it under its lock.
  private volatile List<SparseFilter> cachedFilters = List.of();

  Segment(SegmentDirectory directory, SegmentName name, long sizeBytes, SegmentSummary summary) {
    this.directory = directory;
    this.name = name;
    this.sizeBytes = sizeBytes;
    this.summary = summary;
  }

  /** Creates a segment whose summary could not be read. */
  static Segment createDamaged(
      SegmentDirectory directory, SegmentName name, long sizeBytes, Exception cause) {
    SegmentSummary placeholder =
        new SegmentSummary(name.firstOffset(), name.lastOffset(), 0, 0, Long.MAX_VALUE, List.of());
    Segment segment = new Segment(directory, name, sizeBytes, placeholder);
    segment.markDamaged(cause);
    return segment;
  }

  /** Reads the footer of an object, and returns a segment that has no local file. */
  static Segment openObject(SegmentDirectory directory, StoredObject object) throws IOException {
    SegmentName name = new SegmentName(object.firstOffset(), object.lastOffset(), 0);
    SegmentFooter footer = SegmentFooter.read(new ObjectReader(directory, object), name);
    return new Segment(
        directory, name, 0, footer.summary().withStub(new Stub(object, footer.version())));
  }

  boolean hasFile() {
    return sizeBytes > 0;
  }

  SegmentName getName() {
    return name;
  }

  String getPath() {
    return directory.getPath(name);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size with all records, which for a stub is that of its object. */
  long getContentBytes() {
    StoredObject object = findObject();
    return object == null ? sizeBytes : object.sizeBytes();
  }

  boolean isStub() {
    return summary.stub() != null;
  }

  /** Returns the object that has the records, if the file is a stub. */
  @Nullable StoredObject findObject() {
    Stub stub = summary.stub();
    return stub == null ? null : stub.object();
  }

  SegmentDirectory getDirectory() {
    return directory;
  }

  /** Returns whether a leader has rewritten the segment, and has yet to upload it. */
  boolean isUploadDue() {
    return isUploadDue;
  }

  void setUploadDue(boolean isDue) {
    isUploadDue = isDue;
  }

  /** Returns the {@link RecordDigest} of the log at these offsets, if this process has seen it. */
  long getLogDigest() {
    return logDigest;
  }

  void setLogDigest(long digest) {
    logDigest = digest;
  }

  SegmentSummary getSummary() {
    return summary;
  }

  /** Returns the log time at which the file was written or last scrubbed, or 0 if it is unknown. */
  long getVerifiedMillis() {
    return verifiedMillis;
  }

  void setVerifiedMillis(long timeMillis) {
    verifiedMillis = timeMillis;
  }

  /** Asks for a rewrite in the current format, since a lookup could not use the file's filter. */
  void requestUpgrade() {
    isUpgradeRequested = true;
  }

  boolean isUpgradeRequested() {
    return isUpgradeRequested;
  }

  /** Returns whether the file may have keys that a split has moved to another partition. */
  boolean hasForeignKeys() {
    return summary.partitionCount() < directory.getKeys().partitionCount();
  }

  List<SparseFilter> getCachedFilters() {
    return cachedFilters;
  }

  @Nullable SparseFilter findCachedFilter(FilterSummary filterSummary) {
    for (SparseFilter filter : cachedFilters) {
      if (filter.summary.position() == filterSummary.position()) {
        return filter;
      }
    }
    return null;
  }

  void addCachedFilter(SparseFilter filter) {
    cachedFilters = List.copyOf(Stream.concat(cachedFilters.stream(), Stream.of(filter)).toList());
  }

  void removeCachedFilter(SparseFilter filter) {
    cachedFilters = cachedFilters.stream().filter(other -> !other.equals(filter)).toList();
  }

  Health getHealth() {
    return health;
  }

  boolean isIntact() {
    return health == Health.INTACT;
  }

  @Nullable LookupCache findCache() {
    return directory.findCache();
  }

  FileStore.Reader openFileForRandomReads() throws IOException {
    return directory.getFiles().openFileForRandomReads(getPath());
  }

  /** Withdraws the segment from coverage, so that its offsets are fetched from a peer. */
  synchronized void markDamaged(Exception cause) {
    if (health == Health.INTACT) {
      LOGGER.warn("History segment {} cannot be read: {}", getPath(), cause.toString());
    }
    boolean wasIntact = isIntact();
    if (health != Health.CORRUPT) {
      health = cause instanceof MalformedDataException ? Health.CORRUPT : Health.UNREADABLE;
    }
    if (wasIntact) {
      directory.signalHealthChange();
    }
  }

  /** Records that the whole file has passed its checksum. */
  synchronized void markVerified(SegmentSummary verifiedSummary) {
    if (health == Health.UNREADABLE) {
      summary = verifiedSummary;
      health = Health.INTACT;
      directory.signalHealthChange();
    }
  }

  void pin() {
    pinCount.incrementAndGet();
  }

  void unpin() {
    pinCount.decrementAndGet();
  }

  boolean isPinned() {
    return pinCount.get() > 0;
  }

  boolean needsErasure() {
    return getSummary().erasureId() < directory.getEraser().maxId();
  }
}
