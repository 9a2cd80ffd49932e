package io.freshpipe.cli.backfill;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/** Names the binary formats that an import would otherwise take for CSV without a header. */
final class UnsupportedFormats {
  private static final int PREFIX_BYTES = 512;
  private static final String DECOMPRESS = "; decompress it, as into a pipe";
  private static final String CONVERT = "; convert it to Parquet, CSV or JSON Lines";

  private record Format(Pattern magic, String description) {
    Format(String magic, String description) {
      this(Pattern.compile(magic, Pattern.DOTALL), description);
    }
  }

  private static final List<Format> FORMATS =
      List.of(
          new Format("BZh[1-9](1AY&SY|\\x17rE8P)", "compressed with bzip2" + DECOMPRESS),
          new Format("\\x28\\xB5\\x2F\\xFD", "compressed with zstd" + DECOMPRESS),
          new Format("\\xFD7zXZ\\x00", "compressed with xz" + DECOMPRESS),
          new Format("\\x04\\x22\\x4D\\x18", "compressed with LZ4" + DECOMPRESS),
          new Format(
              "\\xFF\\x06\\x00\\x00sNaPpY|\\x82SNAPPY", "compressed with Snappy" + DECOMPRESS),
          new Format("\\x1F\\x8B", "compressed with gzip twice" + DECOMPRESS),
          new Format("PAR1\\x15", "a gzipped Parquet file; decompress it to a file"),
          new Format(
              "PK\\x03\\x04", "a ZIP archive or a workbook; extract it, or save the sheet as CSV"),
          new Format("\\xD0\\xCF\\x11\\xE0", "a workbook; save the sheet as CSV"),
          new Format("7z\\xBC\\xAF", "a 7z archive; extract it"),
          new Format(".{257}ustar(\\x00|  \\x00)", "a tar archive; extract it"),
          new Format("Obj\\x01", "an Avro container file" + CONVERT),
          new Format("ORC[\\x00-\\x08\\x0A\\x0E-\\x1F]", "an ORC file" + CONVERT),
          new Format("ARROW1\\x00", "an Arrow or Feather file" + CONVERT),
          new Format("SQLite format 3\\x00", "an SQLite database" + CONVERT));

  private UnsupportedFormats() {}

  /** Throws if {@code input}, which must support marks, starts with such a format's magic. */
  static void checkFormat(InputStream input) throws IOException {
    input.mark(PREFIX_BYTES);
    String prefix = new String(input.readNBytes(PREFIX_BYTES), StandardCharsets.ISO_8859_1);
    input.reset();
    for (Format format : FORMATS) {
      if (format.magic().matcher(prefix).lookingAt()) {
        throw new IOException("this is " + format.description());
      }
    }
  }
}
