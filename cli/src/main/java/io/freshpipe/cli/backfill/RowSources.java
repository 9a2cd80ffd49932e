package io.freshpipe.cli.backfill;

import io.freshpipe.client.InvalidInputException;
import io.freshpipe.server.http.GzipMembers;
import io.freshpipe.server.json.EventParser;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.CharBuffer;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Objects;
import java.util.function.DoubleSupplier;

/** Opens input files. A text file can also be a pipe. */
final class RowSources {
  /** The longest row, in characters. JSON needs up to 6 for each byte of the largest event. */
  static final int MAX_ROW_LENGTH = 2 << 20;

  /** The characters from which a text file's format is inferred. */
  static final int PREFIX_LENGTH = 1 << 20;

  /**
   * Replaces undecodable bytes. No valid input yields a lone surrogate, so only that row is
   * rejected.
   */
  private static final String UNDECODABLE = "\uDC00";

  private static final String GZIP_MAGIC = "\u001f\u008b";
  private static final int BUFFER_SIZE = 1 << 16;

  private RowSources() {}

  /** Opens {@code file} in the format that its content shows. */
  static RowSource openFile(SourceFile file) throws IOException {
    boolean isGzip;
    try (InputStream content = new BufferedInputStream(file.content().openStream())) {
      isGzip = startsWith(content, GZIP_MAGIC);
    }
    if (isGzip) {
      verifyGzip(file.content());
    }
    return openUnverified(file);
  }

  /** Like {@link #openFile}, but damaged gzip data is noticed only after its rows. */
  static RowSource openUnverified(SourceFile file) throws IOException {
    long size = Files.isRegularFile(file.path()) ? Files.size(file.path()) : 0;
    CountingStream counter = new CountingStream(file.content().openStream());
    try {
      InputStream input = new BufferedInputStream(counter, BUFFER_SIZE);
      if (startsWith(input, "PAR1")) {
        input.close();
        if (!Files.isRegularFile(file.path())) {
          throw new IOException("Parquet cannot be read from a pipe; save it to a file");
        }
        return new ParquetSource(file);
      }
      if (startsWith(input, "PARE") && file.path().toString().endsWith(".parquet")) {
        throw new IOException("this Parquet file is encrypted; decrypt it first");
      }
      if (startsWith(input, GZIP_MAGIC)) {
        input = new BufferedInputStream(GzipMembers.openGzip(input), BUFFER_SIZE);
      }
      UnsupportedFormats.checkFormat(input);
      DoubleSupplier progress =
          () -> size == 0 ? 0 : Math.min(1, (double) counter.byteCount / size);
      return openText(file, input, progress);
    } catch (InvalidInputException e) {
      counter.close();
      throw new IOException(e.getMessage(), e);
    } catch (IOException | RuntimeException e) {
      counter.close();
      throw e;
    }
  }

  /** Rejects a row whose text came from bytes that are invalid in the file's encoding. */
  static void checkDecoded(String text, InputOptions options) {
    if (!EventParser.isWellFormed(text)) {
      throw new InvalidInputException(
          "the row has bytes that are not valid "
              + options.encoding
              + "; pass the file's --encoding, such as windows-1252");
    }
  }

  /** A checksum follows its data, and an imported row cannot be corrected, so this runs first. */
  private static void verifyGzip(FileContent content) throws IOException {
    content.makeRepeatable();
    try (InputStream compressed = new BufferedInputStream(content.openStream(), BUFFER_SIZE);
        InputStream input = GzipMembers.openGzip(compressed)) {
      input.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new IOException(
          "the gzip data is invalid, so no row was read: "
              + Objects.requireNonNullElse(e.getMessage(), "unexpected end of file"),
          e);
    }
  }

  private static RowSource openText(SourceFile file, InputStream input, DoubleSupplier progress)
      throws IOException {
    InputOptions options = file.options();
    // Spreadsheets and PowerShell write UTF-16 with a byte-order mark.
    boolean isUtf16 =
        options.encoding.equals(StandardCharsets.UTF_8)
            && (startsWith(input, "\u00ff\u00fe") || startsWith(input, "\u00fe\u00ff"));
    BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(
                input,
                (isUtf16 ? StandardCharsets.UTF_16 : options.encoding)
                    .newDecoder()
                    .replaceWith(UNDECODABLE)
                    .onMalformedInput(CodingErrorAction.REPLACE)
                    .onUnmappableCharacter(CodingErrorAction.REPLACE)),
            BUFFER_SIZE);
    String prefix = peekText(reader, PREFIX_LENGTH);
    if (prefix.substring(0, Math.min(prefix.length(), 4)).contains("\0")) {
      throw new IOException(
          "the file is not " + options.encoding + " text; pass its --encoding, such as UTF-16");
    }
    String content = prefix.replaceFirst("^[\\p{javaWhitespace}\\uFEFF]+", "");
    boolean isArray = content.matches("(?s)\\[\\s*+(?:null\\s*+,\\s*+)*+[{\\]].*");
    boolean hasObjects = content.matches("(?s)(?:null\\s++)*+\\{.*");
    boolean isExport =
        content.lines().anyMatch(line -> line.endsWith("}" + ExportMarkers.JSON_LINE_SUFFIX));
    if (options.isLookup && (isArray || (hasObjects && !isExport))) {
      return new JsonDocumentSource(
          new IndentationFilter(new ByteOrderMarkFilter(reader, null)), progress, file);
    }
    if (isArray) {
      throw new IOException("this is a JSON array; convert it to JSON Lines with: jq -c '.[]'");
    }
    if (content.isEmpty()) {
      file.warningSink().accept("the file is empty");
    }
    if (content.isEmpty()
        || content.startsWith("{")
        || file.path().toString().matches("(?i).*\\.(jsonl|ndjson|json)(\\.gz)?")) {
      return new JsonLinesSource(new ByteOrderMarkFilter(reader, null), progress, file);
    }
    return new CsvSource(reader, prefix, progress, file);
  }

  private static boolean startsWith(InputStream input, String magic) throws IOException {
    input.mark(magic.length());
    byte[] prefix = input.readNBytes(magic.length());
    input.reset();
    return magic.equals(new String(prefix, StandardCharsets.ISO_8859_1));
  }

  private static String peekText(BufferedReader reader, int maxLength) throws IOException {
    reader.mark(maxLength + 1);
    CharBuffer text = CharBuffer.allocate(maxLength);
    int count = 0;
    while (count >= 0 && text.hasRemaining()) {
      count = reader.read(text);
    }
    reader.reset();
    return text.flip().toString();
  }

  private static final class CountingStream extends FilterInputStream {
    private long byteCount;

    CountingStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] bytes, int start, int length) throws IOException {
      int count = super.read(bytes, start, length);
      byteCount += Math.max(count, 0);
      return count;
    }
  }
}
