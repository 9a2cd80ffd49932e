package io.freshpipe.core.storage.rowstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Map;
import java.util.SortedMap;

/** Writes base files with the version from before 0.3.0. */
public final class UnmigratedBases {
  private UnmigratedBases() {}

  public static void writeBase(
      BaseDirectory directory,
      RowMemory memory,
      int programId,
      long offset,
      long evictionTime,
      SortedMap<String, byte[]> updatesByKey)
      throws IOException {
    try (BaseWriter writer =
        new BaseWriter(directory, programId, offset, memory, BaseWriter.Target.FILE)) {
      for (Map.Entry<String, byte[]> row : updatesByKey.entrySet()) {
        byte[] key = row.getKey().getBytes(UTF_8);
        writer.addRow(key, 0, key.length, 0, row.getValue(), 0, row.getValue().length);
      }
      writer.finishBase(new BaseSummary(programId, offset, offset, evictionTime, true)).close();
    }
  }
}
