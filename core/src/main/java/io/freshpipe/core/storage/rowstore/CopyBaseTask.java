package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies a base from a peer's replica, or from a split's parent. The copy is published only if its
 * identity and every checksum are right.
 */
public final class CopyBaseTask implements SlicedTask<RowBase> {
  private final Opener opener;
  private final BaseDirectory source;
  private final int programId;
  private final long offset;
  private final RowMemory memory;
  private final BaseWriter writer;
  private @Nullable BaseFileReader file;
  private @Nullable BaseScanner scanner;
  private @Nullable RowBase peerBase;

  private interface Opener {
    BaseFileReader openFile(String name) throws IOException;
  }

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
    this(
        name -> BaseFileReader.openRemote(remoteFiles, peerId, name),
        BaseDirectory.forReplica(directory.files(), directory.partition()),
        programId,
        offset,
        memory,
        new BaseWriter(directory, programId, offset, memory, target));
  }

  private CopyBaseTask(
      Opener opener,
      BaseDirectory source,
      int programId,
      long offset,
      RowMemory memory,
      BaseWriter writer) {
    this.opener = opener;
    this.source = source;
    this.programId = programId;
    this.offset = offset;
    this.memory = memory;
    this.writer = writer;
  }

  /**
   * Returns, by offset, the tasks that copy a child's rows from a base of {@code parent}.
   *
   * @param offsetLimit a task fails if its offset exceeds this once it has opened the base
   */
  public static LongFunction<CopyBaseTask> createParentCopies(
      BaseDirectory directory,
      int parent,
      ViewDefinition group,
      LongSupplier offsetLimit,
      RowMemory memory) {
    BaseDirectory source = BaseDirectory.forReplica(directory.files(), parent);
    return offset ->
        new CopyBaseTask(
            name -> {
              BaseFileReader file = BaseFileReader.openLocal(source, name);
              if (offset > offsetLimit.getAsLong()) {
                file.close();
                throw new MalformedDataException(
                    name + " may lack the rows of partition " + directory.partition());
              }
              return file;
            },
            source,
            group.id(),
            offset,
            memory,
            new BaseWriter(
                directory,
                group.id(),
                offset,
                memory,
                BaseWriter.Target.FILE,
                new RowFilter(directory, group)));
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
      file = opener.openFile(source.getFileName(programId, offset));
      peerBase =
          new RowBase(
              source,
              file.readIndex(source.partition(), programId, offset, memory, _ -> null),
              memory,
              true,
              null,
              null);
      if (peerBase.getSummary().needsMigration()) {
        throw new IOException(source.getFileName(programId, offset) + " is not yet migrated");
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
