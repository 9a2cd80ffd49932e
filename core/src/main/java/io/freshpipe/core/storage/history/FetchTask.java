package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies and verifies one segment that fills the newest missing offsets that a peer has. It passes
 * over damaged files and unreachable peers, and fails if no peer has a usable file, or the file
 * does not fit.
 */
final class FetchTask implements SlicedTask<FetchTask.Result> {
  private final SegmentDirectory directory;
  private final RemoteFiles remoteFiles;
  private final List<OffsetRange> gaps;
  private final long sequence;
  private final CopySpace.Limit spaceLimit;
  private final Deque<Integer> remainingPeerIds;
  private final Deque<SegmentName> candidates = new ArrayDeque<>();
  private @Nullable Listing knownListing;
  private int peerId;
  private String lastFailure = "none lists such a segment";
  private @Nullable SegmentName localName;
  private @Nullable FileVerifier source;
  private FileStore.@Nullable Writer destination;

  /** A peer's segments that were not yet copied. The peer may have replaced them since. */
  record Listing(int peerId, List<SegmentName> names) {}

  record Result(Segment segment, Listing remainingListing) {}

  /**
   * Creates a task that tries {@code knownListing} before it lists any peer's files.
   *
   * @param gaps in offset order
   * @param peerIds in order of preference
   */
  FetchTask(
      SegmentDirectory directory,
      RemoteFiles remoteFiles,
      List<OffsetRange> gaps,
      List<Integer> peerIds,
      Listing knownListing,
      long sequence,
      CopySpace.Limit spaceLimit) {
    this.spaceLimit = spaceLimit;
    this.directory = directory;
    this.remoteFiles = remoteFiles;
    this.gaps = gaps;
    this.sequence = sequence;
    remainingPeerIds = new ArrayDeque<>(peerIds);
    this.knownListing = knownListing;
  }

  @Override
  public @Nullable Result runSlice() throws IOException {
    if (knownListing != null) {
      selectCandidates(knownListing);
      knownListing = null;
    }
    if (source == null && candidates.isEmpty() && remainingPeerIds.isEmpty()) {
      throw new IOException("no peer supplies " + gaps.getLast() + ": " + lastFailure);
    }
    try {
      return runStep();
    } catch (CopySpace.InsufficientSpaceException e) {
      throw e;
    } catch (MalformedDataException e) {
      abandonCopy(e);
    } catch (IOException e) {
      candidates.clear();
      abandonCopy(e);
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    try (FileVerifier _ = source;
        FileStore.Writer _ = destination) {
      source = null;
      destination = null;
    }
  }

  private @Nullable Result runStep() throws IOException {
    if (source == null || destination == null || localName == null) {
      if (candidates.isEmpty()) {
        listNextPeer();
      } else {
        startCopy(candidates.remove());
      }
      return null;
    }
    if (source.hasRemaining()) {
      destination.write(source.getChunk(), 0, source.readChunk());
      return null;
    }
    SegmentSummary summary = source.verifyFile();
    if (summary.partitionCount() > directory.getKeys().partitionCount()) {
      throw new IOException("the segment is from after a split that this node has yet to learn of");
    }
    directory.publishSegment(localName, destination);
    return new Result(
        new Segment(directory, localName, source.getSizeBytes(), summary),
        new Listing(peerId, List.copyOf(candidates)));
  }

  private void listNextPeer() throws IOException {
    peerId = remainingPeerIds.remove();
    List<SegmentName> names = new ArrayList<>();
    for (FileStore.FileInfo file : remoteFiles.listFiles(peerId, directory.getPath())) {
      SegmentName name = SegmentName.parse(file.name());
      if (name != null) {
        names.add(name);
      }
    }
    selectCandidates(new Listing(peerId, names));
  }

  private void selectCandidates(Listing listing) {
    peerId = listing.peerId();
    List<SegmentName> names = new ArrayList<>(listing.names());
    names.removeIf(name -> findNewestMissingOffset(name) == 0);
    names.sort(
        Comparator.comparingLong(this::findNewestMissingOffset)
            .thenComparingLong(SegmentName::sequence)
            .reversed());
    candidates.addAll(names);
  }

  /** Returns the highest missing offset in a segment, or 0 if it has none. */
  private long findNewestMissingOffset(SegmentName name) {
    for (OffsetRange gap : gaps.reversed()) {
      if (gap.overlaps(name.getOffsets())) {
        return Math.min(gap.throughOffset(), name.lastOffset());
      }
    }
    return 0;
  }

  private void startCopy(SegmentName name) throws IOException {
    source = new FileVerifier(remoteFiles.openFile(peerId, directory.getPath(name)), name);
    spaceLimit.requireSpace(source.getSizeBytes(), directory.getFiles().getFreeBytes());
    localName = new SegmentName(name.firstOffset(), name.lastOffset(), sequence);
    destination = directory.createFile(localName);
  }

  private void abandonCopy(Exception cause) throws IOException {
    lastFailure = "copying from node " + peerId + " failed with " + cause;
    close();
  }
}
