package io.freshpipe.cli.backfill;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * fastparquet, an engine of pandas, pads each data page with 8 zero bytes, and gives an empty list
 * the element type 0. The files are encoded here with the field ids of parquet.thrift.
 */
final class FastparquetLayoutTest {
  private static final int I32 = 5;
  private static final int I64 = 6;
  private static final int BINARY = 8;
  private static final int LIST = 9;
  private static final int STRUCT = 12;

  private static final int INT64_COLUMN = 2;
  private static final int BYTE_ARRAY_COLUMN = 6;

  private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

  @TempDir private Path directory;

  @Test
  void paddedPagesAreRead() throws IOException {
    byte[] idPage = encodePaddedPage(concatenate(encodeInt(2), "id".getBytes(UTF_8)));
    byte[] timePage =
        encodePaddedPage(
            ByteBuffer.allocate(8).order(LITTLE_ENDIAN).putLong(1_799_000_000_123L).array());
    byte[] rowGroup =
        encodeStruct(
            encodeListField(
                1,
                STRUCT,
                encodeChunk("event_id", BYTE_ARRAY_COLUMN, MAGIC.length, idPage.length),
                encodeChunk(
                    "event_time", INT64_COLUMN, MAGIC.length + idPage.length, timePage.length)),
            encodeField(2, I64, encodeNumber(idPage.length + timePage.length)),
            encodeField(3, I64, encodeNumber(1)));
    Path file = writeFile(concatenate(idPage, timePage), rowGroup);

    assertThat(ImportFixture.readColumn(file, new InputOptions(), "event_id"))
        .containsExactly("id");
    assertThat(ImportFixture.readColumn(file, new InputOptions(), "event_time"))
        .containsExactly("1799000000123");
  }

  @Test
  void emptyListOfRowGroupsIsRead() throws IOException {
    assertThat(ImportFixture.readColumn(writeFile(new byte[0]), new InputOptions(), "event_id"))
        .isEmpty();
  }

  /** Each of {@code rowGroups} has one row. */
  private Path writeFile(byte[] pages, byte[]... rowGroups) throws IOException {
    byte[] footer =
        encodeStruct(
            encodeIntField(1, 1),
            encodeListField(
                2,
                STRUCT,
                encodeStruct(encodeField(4, BINARY, encodeText("schema")), encodeIntField(5, 2)),
                encodeRequiredColumn("event_id", BYTE_ARRAY_COLUMN),
                encodeRequiredColumn("event_time", INT64_COLUMN)),
            encodeField(3, I64, encodeNumber(rowGroups.length)),
            encodeListField(4, STRUCT, rowGroups));
    return Files.write(
        directory.resolve("input.parquet"),
        concatenate(MAGIC, pages, footer, encodeInt(footer.length), MAGIC));
  }

  private static byte[] encodeRequiredColumn(String name, int columnType) {
    return encodeStruct(
        encodeIntField(1, columnType),
        encodeIntField(3, 0),
        encodeField(4, BINARY, encodeText(name)));
  }

  /** Returns an uncompressed version 1 data page with one PLAIN value. */
  private static byte[] encodePaddedPage(byte[] value) {
    byte[] body = Arrays.copyOf(value, value.length + 8);
    byte[] dataPageHeader =
        encodeStruct(
            encodeIntField(1, 1), encodeIntField(2, 0), encodeIntField(3, 3), encodeIntField(4, 4));
    return concatenate(
        encodeStruct(
            encodeIntField(1, 0),
            encodeIntField(2, body.length),
            encodeIntField(3, body.length),
            encodeField(5, STRUCT, dataPageHeader)),
        body);
  }

  /** The chunk has one value, and an empty list of key-value metadata. */
  private static byte[] encodeChunk(String name, int columnType, int offset, int byteCount) {
    byte[] metadata =
        encodeStruct(
            encodeIntField(1, columnType),
            encodeListField(2, I32, encodeNumber(0)),
            encodeListField(3, BINARY, encodeText(name)),
            encodeIntField(4, 0),
            encodeField(5, I64, encodeNumber(1)),
            encodeField(6, I64, encodeNumber(byteCount)),
            encodeField(7, I64, encodeNumber(byteCount)),
            encodeListField(8, STRUCT),
            encodeField(9, I64, encodeNumber(offset)));
    return encodeStruct(
        encodeField(2, I64, encodeNumber(offset)), encodeField(3, STRUCT, metadata));
  }

  private static byte[] encodeListField(int id, int elementType, byte[]... elements) {
    int header = elements.length == 0 ? 0 : (elements.length << 4) | elementType;
    return encodeField(id, LIST, concatenate(new byte[] {(byte) header}, concatenate(elements)));
  }

  private static byte[] encodeIntField(int id, int value) {
    return encodeField(id, I32, encodeNumber(value));
  }

  private static byte[] encodeField(int id, int type, byte[] value) {
    return concatenate(new byte[] {(byte) type}, encodeNumber(id), value);
  }

  private static byte[] encodeStruct(byte[]... fields) {
    return concatenate(concatenate(fields), new byte[] {0});
  }

  private static byte[] encodeText(String text) {
    return concatenate(new byte[] {(byte) text.length()}, text.getBytes(UTF_8));
  }

  /** Returns the zigzag varint of a {@code value} from 0 to 8,191. */
  private static byte[] encodeNumber(int value) {
    return value < 64
        ? new byte[] {(byte) (value << 1)}
        : new byte[] {(byte) ((value << 1) | 0x80), (byte) (value >> 6)};
  }

  private static byte[] encodeInt(int value) {
    return ByteBuffer.allocate(4).order(LITTLE_ENDIAN).putInt(value).array();
  }

  private static byte[] concatenate(byte[]... parts) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(output::writeBytes);
    return output.toByteArray();
  }
}
