package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replaces some rows of a base file, in slices: an optional search, and then the copy. */
public final class RowReplacer implements Closeable {
  private final ViewProgram program;
  private final RowBase base;
  private @Nullable RowWorkspace workspace;
  private @Nullable BaseScanner scanner;
  private @Nullable BaseWriter writer;
  private Map.@Nullable Entry<byte[], byte[]> nextReplacement;

  /** The caller closes {@code base} after this. */
  public RowReplacer(ViewProgram program, RowBase base) {
    this.program = program;
    this.base = base;
  }

  /** Passes on the keys of further rows that do not decode. Returns true after the last row. */
  public boolean findUndecodableRows(Consumer<byte[]> keyConsumer) throws IOException {
    BlockCursor row = readChunk();
    while (row != null && row.nextRow()) {
      workspace = workspace == null ? program.createRewriteWorkspace() : workspace;
      try {
        row.decodeRow(workspace, base.getSummary().evictionTime(), base.getMemory());
      } catch (MalformedDataException _) {
        // It may hold some of the row's updates.
        workspace = null;
        keyConsumer.accept(
            Arrays.copyOfRange(row.array, row.keyStart, row.keyStart + row.keyLength));
      }
    }
    return row == null;
  }

  /**
   * Copies further rows, and returns the new base after the last one. An empty state in {@code
   * statesByKey} removes a row.
   */
  public @Nullable RowBase writeRows(NavigableMap<byte[], byte[]> statesByKey) throws IOException {
    BaseSummary summary = base.getSummary();
    if (writer == null) {
      writer =
          new BaseWriter(
              base.getDirectory(),
              summary.programId(),
              summary.offset(),
              base.getMemory(),
              BaseWriter.Target.CONVERTED_FILE);
      nextReplacement = statesByKey.firstEntry();
    }
    BaseWriter output = writer;
    BlockCursor row = readChunk();
    if (row == null) {
      writeReplacementsThrough(null, statesByKey, output);
      return output.finishBase(
          new BaseSummary(
              summary.programId(),
              summary.offset(),
              summary.foldedCount(),
              summary.evictionTime()));
    }
    while (row.nextRow()) {
      if (!writeReplacementsThrough(row, statesByKey, output)) {
        output.copyRow(row);
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = scanner;
        Closeable _ = writer) {
      scanner = null;
    }
  }

  /** Returns whether one has the key of {@code row}. With null, it writes all that remain. */
  private boolean writeReplacementsThrough(
      @Nullable BlockCursor row, NavigableMap<byte[], byte[]> statesByKey, BaseWriter output)
      throws IOException {
    int order = 1;
    while (nextReplacement != null && order > 0) {
      byte[] key = nextReplacement.getKey();
      byte[] state = nextReplacement.getValue();
      order = row == null ? 1 : row.compareKey(key, key.length);
      if (order >= 0) {
        nextReplacement = statesByKey.higherEntry(key);
        if (state.length > 0) {
          output.addRow(key, 0, key.length, state.length, state, 0, state.length);
        }
      }
    }
    return order == 0;
  }

  /** Returns null after the last chunk, and then starts again. */
  private @Nullable BlockCursor readChunk() throws IOException {
    if (scanner == null) {
      scanner = new BaseScanner(base);
    }
    if (scanner.readChunk() > 0) {
      return scanner.row;
    }
    scanner.close();
    scanner = null;
    return null;
  }
}
