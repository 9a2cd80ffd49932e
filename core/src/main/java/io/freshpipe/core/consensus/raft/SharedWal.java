package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.ReplicationCallback;
import io.freshpipe.core.base.runtime.WalDevice;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/**
 * Multiplexes all groups of an event loop on one {@link WalDevice}, with one batch for each flush.
 *
 * <p>A batch is a version byte and records of the form (type, group id, body). A {@code GROUP}
 * record resets its group to a term, vote and base, and is followed in the same batch by all of the
 * group's entries. So a group needs only the files from its latest {@code GROUP} record on, and a
 * group that holds an old file back is simply written again.
 */
public final class SharedWal {
  private static final int FORMAT_VERSION = 3;
  // Version 1 has no COMMIT records, and versions 1 and 2 have no START_IDS records.
  private static final int MIN_FORMAT_VERSION = 1;
  private static final int GROUP = 1;
  private static final int VOTE = 2;
  private static final int ENTRY = 3;
  private static final int REMOVAL = 4;
  private static final int COMMIT = 5;
  private static final int PADDING = 7;
  private static final int START_IDS = 6;

  /**
   * No election has this term. A vote in it, between a pair's {@code GROUP} record and its real
   * vote, holds {@link LogSnapshot#removedVoterId}. Earlier releases keep only the real vote.
   */
  private static final long REMOVED_VOTER_TERM = 0;

  private static final int TARGET_BATCH_BYTES = 4 << 20;
  private static final long MIN_REWRITE_DISTANCE_BYTES = 64L << 20;
  private static final long MAX_REWRITE_DISTANCE_BYTES = 1L << 30;
  private static final long MIN_REWRITE_DISTANCE_PER_TAIL_BYTE = 256;

  /** Groups with equal rates become due together, so each call copies only about this much. */
  private static final int REWRITE_STEP_BYTES = 256 << 10;

  private final WalMultiplexer device;
  private final Executor eventLoop;
  private final NodeClock clock;
  private final Map<Integer, Pin> pins = new TreeMap<>();
  private final ByteWriter batch = new ByteWriter();
  private final WalLatency latency = new WalLatency();
  private List<Runnable> batchCallbacks = new ArrayList<>();
  private List<Pin> batchPins = new ArrayList<>();
  private long submittedBytes;
  private int purgeRequestCount;
  private long durableBytes;
  private boolean hasOnlyCommits;

  /** The oldest file that a group needs. */
  private static final class Pin {
    final GroupStorage storage;
    long fileNumber;
    long rewrittenAtBytes;

    Pin(GroupStorage storage, long fileNumber, long rewrittenAtBytes) {
      this.storage = storage;
      this.fileNumber = fileNumber;
      this.rewrittenAtBytes = rewrittenAtBytes;
    }

    long computeTailBytes() {
      RaftLog log = storage.getLog();
      return log.getBytesBetween(0, log.getLastIndex()) + log.getSnapshot().state().length;
    }
  }

  /** Creates the only WAL of {@code device}. */
  public SharedWal(WalDevice device, NodeClock clock) {
    this(new WalMultiplexer(device), clock, Runnable::run);
  }

  SharedWal(WalMultiplexer device, NodeClock clock, Executor eventLoop) {
    this.device = device;
    this.clock = clock;
    this.eventLoop = eventLoop;
    device.retainFiles(this);
  }

  /** Reads the device, and takes all groups that it holds. */
  public List<GroupStorage> recoverGroups() throws IOException {
    return device.recoverGroups(_ -> this);
  }

  static void recoverBatch(byte[] batch, long fileNumber, IntFunction<SharedWal> ownerOfGroup) {
    ByteReader reader = new ByteReader(batch);
    int version = reader.readByte();
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "WAL batch has format version "
              + version
              + ", but this release reads "
              + MIN_FORMAT_VERSION
              + " to "
              + FORMAT_VERSION);
    }
    while (reader.hasRemaining()) {
      int type = reader.readByte();
      int groupId = Math.toIntExact(reader.readSignedVarLong());
      ownerOfGroup.apply(groupId).recoverRecord(type, groupId, reader, fileNumber);
    }
  }

  List<GroupStorage> finishRecovery() {
    pins.values().forEach(pin -> pin.storage.markRecovered());
    return pins.values().stream().map(pin -> pin.storage).toList();
  }

  /** Starts a group that this node did not hold. */
  public GroupStorage createGroup(int groupId, LogSnapshot base) {
    GroupStorage storage = new GroupStorage(groupId, this, base);
    pins.put(groupId, new Pin(storage, device.retainFiles(this), 0));
    rewriteGroup(storage);
    return storage;
  }

  public void removeGroup(int groupId) {
    pins.remove(groupId);
    beginRecord(REMOVAL, groupId);
  }

  /** Runs {@code callback} once everything written so far is durable. */
  public void runWhenDurable(Runnable callback) {
    hasOnlyCommits = false;
    batchCallbacks.add(callback);
  }

  /** Returns whether the current batch has only commit indexes, for which no message waits. */
  public boolean hasOnlyCommits() {
    return hasOnlyCommits;
  }

  public boolean hasUnflushedWork() {
    return batch.getSize() > 0 || !batchCallbacks.isEmpty();
  }

  public int getUnflushedBytes() {
    return batch.getSize();
  }

  /** Hands the current batch to the device. */
  public void flush() {
    if (!hasUnflushedWork()) {
      return;
    }
    beginBatch();
    List<Runnable> callbacks = batchCallbacks;
    List<Pin> rewrittenPins = batchPins;
    batchCallbacks = new ArrayList<>();
    batchPins = new ArrayList<>();
    byte[] bytes = batch.toByteArray();
    batch.clearAndTrim();
    submittedBytes += bytes.length;
    latency.recordSubmittedBatch(clock.getMonotonicNanos());
    ReplicationCallback onDurable =
        () -> {
          durableBytes += bytes.length;
          latency.recordDurableBatch(clock.getMonotonicNanos());
          callbacks.forEach(Runnable::run);
        };
    long fileNumber = device.appendBatch(bytes, () -> eventLoop.execute(onDurable));
    // The older copy of a group is needed until the new one is durable.
    callbacks.add(() -> rewrittenPins.forEach(pin -> pin.fileNumber = fileNumber));
  }

  /**
   * Copies forward the groups that hold old files back, and releases the files that none needs.
   *
   * @param freeDiskBytes the free space above the disk's reserve
   */
  public void releaseOldFiles(long freeDiskBytes) {
    long oldestNeededFile = Long.MAX_VALUE;
    long purgedBytes = device.continuePurge(clock.getMonotonicNanos());
    long rewrittenBytes = 0;
    // A group with over half of the mean rate is sealed before it is due, whatever the group count.
    long distancePerTailByte =
        Math.max(
            MIN_REWRITE_DISTANCE_PER_TAIL_BYTE, 2L * device.updateGroupCount(this, pins.size()));
    long maxDistanceBytes = computeMaxDistanceBytes(freeDiskBytes);
    for (Pin pin : pins.values()) {
      long tailBytes = pin.computeTailBytes();
      long distanceBytes =
          Math.min(maxDistanceBytes, MIN_REWRITE_DISTANCE_BYTES + distancePerTailByte * tailBytes);
      if ((device.getSubmittedBytes() - pin.rewrittenAtBytes > distanceBytes
              || pin.rewrittenAtBytes < purgedBytes)
          && rewrittenBytes < REWRITE_STEP_BYTES) {
        rewriteGroup(pin.storage);
        rewrittenBytes += tailBytes;
      }
      oldestNeededFile = Math.min(oldestNeededFile, pin.fileNumber);
    }
    device.releaseFilesBefore(this, oldestNeededFile);
  }

  /**
   * Keeps compacted entries out of the disk's reserve. The distance always exceeds the bytes that a
   * copy of all groups takes, or those copies alone would make the groups due again.
   */
  private long computeMaxDistanceBytes(long freeDiskBytes) {
    long nodeTailBytes =
        device.updateTailBytes(this, pins.values().stream().mapToLong(Pin::computeTailBytes).sum());
    return Math.min(
        MAX_REWRITE_DISTANCE_BYTES,
        Math.max(freeDiskBytes, MIN_REWRITE_DISTANCE_BYTES + nodeTailBytes * 5 / 4));
  }

  /** Has all current files deleted soon, with the compacted entries in them. */
  public void requestPurge() {
    purgeRequestCount++;
    runWhenDurable(
        () -> {
          device.requestPurge();
          purgeRequestCount--;
        });
  }

  /** Returns whether a file from before the last {@link #requestPurge} is still in use. */
  public boolean isPurging() {
    return purgeRequestCount > 0 || device.isPurging();
  }

  /** Returns a batch of more than {@code byteCount} bytes that changes nothing. */
  static byte[] createPadding(int byteCount) {
    ByteWriter padding = new ByteWriter();
    padding.writeByte(FORMAT_VERSION);
    padding.writeByte(PADDING);
    padding.writeSignedVarLong(0);
    padding.writeBytes(new byte[byteCount]);
    return padding.toByteArray();
  }

  /** Returns the bytes that are written but not yet durable. */
  public long getPendingBytes() {
    return submittedBytes - durableBytes + batch.getSize();
  }

  public boolean isLowOnSpace() {
    return device.isLowOnSpace();
  }

  public WalLatency getLatency() {
    return latency;
  }

  /** Makes an idle WAL sync an empty batch, so that its latency is known. */
  void probeLatency() {
    if (latency.getPendingBatchCount() == 0 && !isLowOnSpace()) {
      beginBatch();
    }
  }

  void writeVote(GroupStorage storage) {
    writeVote(storage.getGroupId(), storage.getTerm(), storage.getVotedFor());
  }

  private void writeVote(int groupId, long term, int votedFor) {
    beginRecord(VOTE, groupId);
    batch.writeVarLong(term);
    batch.writeVarLong(votedFor);
  }

  void writeCommit(GroupStorage storage, Runnable onDurable) {
    boolean hadOtherWork = hasUnflushedWork() && !hasOnlyCommits;
    writeCommit(storage);
    runWhenDurable(onDurable);
    hasOnlyCommits = !hadOtherWork;
  }

  private void writeCommit(GroupStorage storage) {
    beginRecord(COMMIT, storage.getGroupId());
    batch.writeVarLong(storage.getStoredCommitIndex());
  }

  void writeStartIds(GroupStorage storage) {
    beginRecord(START_IDS, storage.getGroupId());
    StartIds.writeMap(storage.getStartIds(), batch);
  }

  void writeEntry(int groupId, LogEntry entry) {
    flushIfFull();
    beginRecord(ENTRY, groupId);
    entry.writeTo(batch);
  }

  void rewriteGroup(GroupStorage storage) {
    flushIfFull();
    beginRecord(GROUP, storage.getGroupId());
    LogSnapshot snapshot = storage.getLog().getSnapshot();
    snapshot.writeTo(batch);
    if (snapshot.removedVoterId() != NodeAddress.NO_NODE) {
      writeVote(storage.getGroupId(), REMOVED_VOTER_TERM, snapshot.removedVoterId());
    }
    writeVote(storage);
    for (LogEntry entry : storage.getLog().getEntriesAfter(0)) {
      beginRecord(ENTRY, storage.getGroupId());
      entry.writeTo(batch);
    }
    writeCommit(storage);
    writeStartIds(storage);
    Pin pin = Objects.requireNonNull(pins.get(storage.getGroupId()));
    pin.rewrittenAtBytes = device.getSubmittedBytes();
    batchPins.add(pin);
  }

  private void flushIfFull() {
    if (batch.getSize() >= TARGET_BATCH_BYTES) {
      flush();
    }
  }

  private void beginBatch() {
    hasOnlyCommits = false;
    if (batch.getSize() == 0) {
      batch.writeByte(FORMAT_VERSION);
    }
  }

  private void beginRecord(int type, int groupId) {
    beginBatch();
    batch.writeByte(type);
    batch.writeSignedVarLong(groupId);
  }

  /** Applies a record. One whose group began in a released file is superseded later, so skipped. */
  private void recoverRecord(int type, int groupId, ByteReader reader, long fileNumber) {
    Pin pin = pins.get(groupId);
    switch (type) {
      case GROUP -> {
        GroupStorage storage = new GroupStorage(groupId, this, LogSnapshot.readFrom(reader));
        pins.put(groupId, new Pin(storage, fileNumber, device.getSubmittedBytes()));
      }
      case VOTE -> {
        long term = reader.readVarLong();
        int votedFor = reader.readVarInt();
        if (pin != null
            && term == REMOVED_VOTER_TERM
            && pin.storage.getLog().getSnapshot().membership().isPair()) {
          RaftLog log = pin.storage.getLog();
          log.replaceContents(log.getSnapshot().withRemovedVoter(votedFor), List.of());
        } else if (pin != null) {
          pin.storage.recoverVote(term, votedFor);
        }
      }
      case COMMIT -> {
        long commitIndex = reader.readVarLong();
        if (pin != null) {
          pin.storage.recoverCommitIndex(commitIndex);
        }
      }
      case ENTRY -> {
        LogEntry entry = LogEntry.readFrom(reader);
        if (pin != null) {
          RaftLog log = pin.storage.getLog();
          if (entry.index() <= log.getLastIndex()) {
            log.truncateAfter(entry.index() - 1);
          }
          log.appendEntry(entry);
        }
      }
      case START_IDS -> {
        Map<Integer, StartIds> startIds = StartIds.readMap(reader);
        if (pin != null) {
          pin.storage.recoverStartIds(startIds);
        }
      }
      case PADDING -> reader.readBytes();
      case REMOVAL -> pins.remove(groupId);
      default -> throw new MalformedDataException("unknown WAL record type " + type);
    }
  }
}
