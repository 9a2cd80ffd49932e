package io.freshpipe.core.storage.rowstore;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Copies a base under another identity, for tools that prepare data directories. */
public final class BaseRelabeler {
  private BaseRelabeler() {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Row(int stateLength, byte[] data) {}

  /**
   * Writes the rows of {@code source} as a base file in {@code target}. It sorts them on the heap.
   *
   * @param mapKey returns each row's new key. Of equal keys, the last wins.
   */
  public static void writeCopy(
      RowBase source, BaseDirectory target, int programId, UnaryOperator<byte[]> mapKey)
      throws IOException {
    BaseSummary original = source.getSummary();
    BaseSummary summary =
        new BaseSummary(
            programId, original.offset(), original.foldedCount(), original.evictionTime());
    Map<byte[], Row> rows = new TreeMap<>(Arrays::compareUnsigned);
    try (BaseScanner scanner = new BaseScanner(source)) {
      while (scanner.nextRow()) {
        BlockCursor row = scanner.row;
        byte[] key =
            mapKey.apply(Arrays.copyOfRange(row.array, row.keyStart, row.keyStart + row.keyLength));

        byte[] data = Arrays.copyOfRange(row.array, row.dataStart, row.dataStart + row.dataLength);
        rows.put(key, new Row(row.stateLength, data));
      }
    }
    try (BaseWriter writer =
        new BaseWriter(
            target,
            summary.programId(),
            summary.offset(),
            source.getMemory(),
            BaseWriter.Target.FILE)) {
      for (Map.Entry<byte[], Row> entry : rows.entrySet()) {
        byte[] data = entry.getValue().data();
        writer.addRow(
            entry.getKey(),
            0,
            entry.getKey().length,
            entry.getValue().stateLength(),
            data,
            0,
            data.length);
      }
      writer.finishBase(summary).close();
    }
  }
}
