package io.freshpipe.cli.export;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Keeps column names that differ only in case, which Parquet allows and DuckDB does not. DuckDB
 * writes such a column under a random alias, which is then replaced in the file's footer.
 */
final class ParquetColumnNames {
  private static final String MAGIC = "PAR1";

  /** The footer's length and the magic number. */
  private static final int TRAILER_BYTES = Integer.BYTES + MAGIC.length();

  private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, String> namesByAlias = new HashMap<>();

  /** Returns the name under which DuckDB must write the next column. */
  String assignAlias(String name) {
    if (names.add(name)) {
      return name;
    }
    String alias = UUID.randomUUID().toString();
    namesByAlias.put(alias, name);
    return alias;
  }

  /** Replaces the aliases. The footer is Thrift, in which no offset or length spans a string. */
  void restoreNames(Path path) throws IOException {
    if (namesByAlias.isEmpty()) {
      return;
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(file.length() - TRAILER_BYTES);
      byte[] bytes = new byte[Integer.reverseBytes(file.readInt())];
      long footerOffset = file.length() - TRAILER_BYTES - bytes.length;
      file.seek(footerOffset);
      file.readFully(bytes);
      String footer = new String(bytes, StandardCharsets.ISO_8859_1);
      for (Map.Entry<String, String> entry : namesByAlias.entrySet()) {
        footer = footer.replace(encodeString(entry.getKey()), encodeString(entry.getValue()));
      }
      file.setLength(footerOffset);
      file.write(footer.getBytes(StandardCharsets.ISO_8859_1));
      file.writeInt(Integer.reverseBytes(footer.length()));
      file.writeBytes(MAGIC);
    }
  }

  /** Returns one character for each byte. Thrift's compact strings are encoded like Protobuf's. */
  private static String encodeString(String text) throws IOException {
    byte[] bytes = new byte[CodedOutputStream.computeStringSizeNoTag(text)];
    CodedOutputStream.newInstance(bytes).writeStringNoTag(text);
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }
}
