package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.storage.objects.StoredObject;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces an object whose loss an operator has accepted. It discards the records only if no peer
 * has any, since that peer would keep them, and give other answers. Event loop only.
 */
final class LostObjectReplacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostObjectReplacer.class);

  private final SegmentSet segments;
  private final RemoteFiles remoteFiles;
  private final TaskGroup tasks;
  private final HistoryResources resources;
  private List<Integer> peerIds = List.of();

  LostObjectReplacer(
      SegmentSet segments, RemoteFiles remoteFiles, TaskGroup tasks, HistoryResources resources) {
    this.segments = segments;
    this.remoteFiles = remoteFiles;
    this.tasks = tasks;
    this.resources = resources;
  }

  void setPeerIds(List<Integer> newPeerIds) {
    peerIds = newPeerIds;
  }

  /**
   * Copies one segment from a peer and runs {@code onCopied}, or passes an empty one to {@code
   * upload}.
   */
  void startNextStep(
      StoredObject lost,
      Runnable onCopied,
      Consumer<Segment> upload,
      Consumer<Exception> onFailure) {
    SegmentDirectory directory = segments.getDirectory();
    List<OffsetRange> missingOffsets = listMissingOffsets(lost);
    tasks.submitTask(
        resources.getBackgroundFetchExecutor(),
        WorkClass.REPAIR,
        new PeerRecordSearch(directory, remoteFiles, missingOffsets, peerIds),
        listing -> {
          if (listing.names().isEmpty()) {
            discardRecords(lost, upload, onFailure);
            return;
          }
          tasks.submitTask(
              resources.getBackgroundFetchExecutor(),
              WorkClass.REPAIR,
              new FetchTask(
                  directory,
                  remoteFiles,
                  missingOffsets,
                  List.of(),
                  listing,
                  segments.allocateSequence(),
                  resources.getCopySpace().getUrgentLimit()),
              result -> {
                segments.addSegment(result.segment());
                onCopied.run();
              },
              onFailure);
        },
        onFailure);
  }

  private List<OffsetRange> listMissingOffsets(StoredObject lost) {
    OffsetRange offsets = new OffsetRange(lost.firstOffset() - 1, lost.lastOffset());
    List<OffsetRange> missing = List.of(offsets);
    for (SegmentRange range : segments.refreshCoverage().findRanges(offsets)) {
      if (!range.getSegment().isStub()) {
        missing = missing.stream().flatMap(part -> part.subtract(range.getOffsets())).toList();
      }
    }
    return missing;
  }

  private void discardRecords(
      StoredObject lost, Consumer<Segment> upload, Consumer<Exception> onFailure) {
    SegmentDirectory directory = segments.getDirectory();
    LOGGER.warn(
        "Discarding offsets {} to {} of partition {}, since the loss of {} was accepted",
        lost.firstOffset(),
        lost.lastOffset(),
        directory.getPartition(),
        lost.formatKey(directory.getPartition()));
    tasks.submitTask(
        resources.getRewriteExecutor(),
        WorkClass.MAINTENANCE,
        new EmptySegmentTask(directory, lost, segments.allocateSequence()),
        empty -> {
          segments.addSegment(empty);
          upload.accept(empty);
        },
        onFailure);
  }
}
