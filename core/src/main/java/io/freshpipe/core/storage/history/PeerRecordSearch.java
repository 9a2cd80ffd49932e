package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import java.util.List;

/**
 * Finds a peer's segment that is no stub, and has some of {@code missingOffsets}. The result has no
 * name if no peer has one. The task fails if a peer does not answer.
 */
record PeerRecordSearch(
    SegmentDirectory directory,
    RemoteFiles remoteFiles,
    List<OffsetRange> missingOffsets,
    List<Integer> peerIds)
    implements SlicedTask<FetchTask.Listing> {
  @Override
  public FetchTask.Listing runSlice() throws IOException {
    for (int peerId : peerIds) {
      for (FileStore.FileInfo file : remoteFiles.listFiles(peerId, directory.getPath())) {
        SegmentName name = SegmentName.parse(file.name());
        if (name != null
            && missingOffsets.stream().anyMatch(name.getOffsets()::overlaps)
            && hasRecords(peerId, name)) {
          return new FetchTask.Listing(peerId, List.of(name));
        }
      }
    }
    return GapFetcher.NO_LISTING;
  }

  private boolean hasRecords(int peerId, SegmentName name) throws IOException {
    try (FileStore.Reader file = remoteFiles.openFile(peerId, directory.getPath(name))) {
      return SegmentFooter.read(file, name).summary().stub() == null;
    } catch (MalformedDataException _) {
      // That peer cannot read the records either.
      return false;
    }
  }
}
