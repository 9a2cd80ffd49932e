package io.freshpipe.core.rowstore;

import io.freshpipe.core.runtime.RemoteFiles;
import io.freshpipe.core.runtime.SlicedTask;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Copies a base from a peer's replica. The copy is published only if its identity and every
 * checksum are right.
 */
public final class CopyBaseTask implements SlicedTask<RowBase> {
  private final RemoteFiles remoteFiles;
  private final int peerId;
  private final BaseDirectory directory;
  private final int programId;
  private final long offset;
  private final RowMemory memory;
  private final BaseWriter writer;
  private @Nullable BaseFileReader file;
  private @Nullable BaseScanner scanner;
  private @Nullable RowBase peerBase;

  public CopyBaseTask(
      RemoteFiles remoteFiles,
      int peerId,
      BaseDirectory directory,
      int programId,
      long offset,
      RowMemory memory) {
    this(
        remoteFiles,
        peerId,
        directory,
        programId,
        offset,
        memory,
        BaseWriter.Target.FILE_AND_IMAGE);
  }

  private CopyBaseTask(
      RemoteFiles remoteFiles,
      int peerId,
      BaseDirectory directory,
      int programId,
      long offset,
      RowMemory memory,
      BaseWriter.Target target) {
    this.remoteFiles = remoteFiles;
    this.peerId = peerId;
    this.directory = directory;
    this.programId = programId;
    this.offset = offset;
    this.memory = memory;
    writer = new BaseWriter(directory, programId, offset, memory, target);
  }

  /**
   * Returns a task whose base is not resident. Page faults take half of a resident copy's CPU time.
   */
  public static CopyBaseTask createFileCopy(
      RemoteFiles remoteFiles,
      int peerId,
      BaseDirectory directory,
      int programId,
      long offset,
      RowMemory memory) {
    return new CopyBaseTask(
        remoteFiles, peerId, directory, programId, offset, memory, BaseWriter.Target.FILE);
  }

  @Override
  public @Nullable RowBase runSlice() throws IOException {
    if (scanner == null || peerBase == null) {
      BaseDirectory source = BaseDirectory.forReplica(directory.files(), directory.partition());
      file = BaseFileReader.openRemote(remoteFiles, peerId, source.getFileName(programId, offset));
      peerBase =
          new RowBase(
              source,
              file.readIndex(directory.partition(), programId, offset, memory, _ -> null),
              memory,
              true,
              null,
              null);
      if (peerBase.getSummary().needsMigration()) {
        throw new IOException(
            "node " + peerId + " has yet to migrate its base of group " + programId);
      }
      scanner = new BaseScanner(peerBase, file);
      return null;
    }
    if (scanner.readChunk() == 0) {
      return writer.finishBase(peerBase.getSummary());
    }
    while (scanner.row.nextRow()) {
      writer.copyRow(scanner.row);
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    try (writer;
        Closeable _ = file) {
      file = null;
      if (peerBase != null) {
        peerBase.close();
        peerBase = null;
      }
    }
  }

  @Override
  public void discardResult(RowBase result) {
    result.close();
  }
}
