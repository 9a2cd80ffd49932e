package io.freshpipe.core.serving.view;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.storage.rowstore.BaseDirectory;
import io.freshpipe.core.storage.rowstore.RowSink;
import io.freshpipe.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the updates of one entity key by row, since history has them in log order. It is a stable
 * external merge sort, so its heap does not grow with the key's groups. See journal/group-by.md.
 */
final class GroupSorter implements Closeable {
  static final int BUFFER_BYTES = 2 << 20;
  private static final int FAN_IN = 32;

  /** The buffer, and the chunks of four levels of files. */
  static final int HEAP_BYTES = BUFFER_BYTES + 4 * FAN_IN * SpillFile.CHUNK_BYTES;

  private static final int TARGET_ENTRY_BYTES = 2 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final FileStore files;
  private final String spillFileName;
  private final int maxBufferBytes;
  // In descending order during a merge.
  private final List<GroupUpdates> buffer = new ArrayList<>();
  // Each row's newest entry of the buffer, by its id in rowKeys.
  private final List<GroupUpdates> newestEntries = new ArrayList<>();
  private KeyDictionary rowKeys = new KeyDictionary();
  // The open files, oldest first.
  private final List<SpillFile> spillFiles = new ArrayList<>();
  private final PriorityQueue<MergeInput> mergeInputs =
      new PriorityQueue<>(Comparator.comparing(MergeInput::head));
  // Null while the merge goes to the rows.
  private @Nullable SpillFile mergeOutput;
  private long bufferBytes;
  private long nextSequence;
  private int spillCount;
  private boolean isInRow;

  /** The lowest remaining entry of {@code file}, or of the buffer if that is null. */
  private record MergeInput(GroupUpdates head, @Nullable SpillFile file) {}

  GroupSorter(BaseDirectory directory, int programId, int maxBufferBytes) {
    files = directory.files();
    spillFileName = directory.getBasesPath() + "/" + programId + ".spill";
    this.maxBufferBytes = maxBufferBytes;
  }

  /** Copies both arguments. No merge may be in progress. */
  void addUpdate(ByteWriter rowKey, ByteWriter update) {
    int rowId = rowKeys.addUnorderedKey(rowKey.getArray(), 0, rowKey.getSize());
    if (rowId == newestEntries.size()) {
      newestEntries.add(addEntry(rowKey, update.getSize()));
    } else if (newestEntries.get(rowId).updates().getSize() >= TARGET_ENTRY_BYTES) {
      newestEntries.set(rowId, addEntry(rowKey, update.getSize()));
    }
    GroupUpdates entry = newestEntries.get(rowId);
    entry.updates().writeRaw(update.getArray(), 0, update.getSize());
    // The array grows by doubling.
    bufferBytes += 2L * update.getSize();
  }

  private GroupUpdates addEntry(ByteWriter rowKey, int capacity) {
    buffer.add(new GroupUpdates(rowKey.toByteArray(), nextSequence++, new ByteWriter(capacity)));
    // The dictionary has another copy of the key, in an array that grows by doubling.
    bufferBytes += ENTRY_OVERHEAD_BYTES + 3L * rowKey.getSize();
    return buffer.getLast();
  }

  /** Starts to move a full buffer to a file. Each {@link #FAN_IN} files of one size become one. */
  void startSpillIfFull() throws IOException {
    if (bufferBytes >= maxBufferBytes) {
      int fileCount = 0;
      for (int count = ++spillCount; count % FAN_IN == 0; count /= FAN_IN) {
        fileCount += FAN_IN - 1;
      }
      startMerge(fileCount);
      mergeOutput = new SpillFile(files, spillFileName);
      spillFiles.add(mergeOutput);
    }
  }

  /** Starts to move all of the entity key's updates to their rows. */
  void finishKey() throws IOException {
    spillCount = 0;
    startMerge(spillFiles.size());
  }

  boolean isMerging() {
    return !mergeInputs.isEmpty();
  }

  /** Moves one entry, and returns the work; see {@link HistoryFold}. */
  long continueMerge(RowSink sink) throws IOException {
    GroupUpdates entry = mergeInputs.element().head();
    if (mergeOutput == null
        && !isInRow
        && !sink.tryBeginRow(entry.rowKey(), entry.rowKey().length)) {
      return HistoryFold.SLICE_WORK;
    }
    advanceInput(mergeInputs.remove().file());
    long byteCount = entry.updates().getSize();
    if (mergeOutput == null) {
      sink.addUpdates(entry.updates().getArray(), entry.updates().getSize());
      isInRow = isMerging() && Arrays.equals(mergeInputs.element().head().rowKey(), entry.rowKey());
      byteCount += isInRow ? 0 : sink.endRow();
    } else {
      mergeOutput.writeEntry(entry);
      if (!isMerging()) {
        mergeOutput.startReading();
        mergeOutput = null;
      }
    }
    return HistoryFold.ROW_WORK + byteCount * HistoryFold.ROW_BYTE_WORK;
  }

  @Override
  public void close() throws IOException {
    if (!spillFiles.isEmpty()) {
      try (SpillFile _ = spillFiles.removeLast()) {
        close();
      }
    }
  }

  /** Merges the buffer with the newest {@code fileCount} files. */
  private void startMerge(int fileCount) throws IOException {
    bufferBytes = 0;
    newestEntries.clear();
    rowKeys = new KeyDictionary();
    buffer.sort(Comparator.reverseOrder());
    advanceInput(null);
    for (int i = 1; i <= fileCount; i++) {
      advanceInput(spillFiles.get(spillFiles.size() - i));
    }
  }

  private void advanceInput(@Nullable SpillFile file) throws IOException {
    GroupUpdates head =
        file != null ? file.readEntry() : buffer.isEmpty() ? null : buffer.removeLast();
    if (head != null) {
      mergeInputs.add(new MergeInput(head, file));
    } else if (file != null) {
      spillFiles.remove(file);
      file.close();
    }
  }
}
