package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.ValueTag;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * The constants and checksums of the segment format, which docs/development/formats.md describes.
 */
final class SegmentFormat {
  static final int VERSION = 3;

  /**
   * Earlier versions lack log append times, and have one filter, of exact event times, a section.
   */
  static final int FIRST_LOG_APPEND_TIME_VERSION = 3;

  /** "FPHIST" and a zero byte. With the version as their highest byte, they end a file. */
  static final long MAGIC = 0x00_54_53_49_48_50_46L;

  static final int VERSION_SHIFT = Long.SIZE - Byte.SIZE;

  /** The summary's length, the checksum of all bytes before the trailer, and {@link #MAGIC}. */
  static final int TRAILER_BYTES = 3 * Long.BYTES;

  static final int CHECKSUM_BYTES = Integer.BYTES;
  static final int MAX_BLOCK_RECORDS = 1024;

  // Columns 0 and 1 have one value for each run of equal keys; the others, one for each record.
  static final int KEY_COLUMN = 0;
  static final int RUN_LENGTH_COLUMN = 1;
  static final int OFFSET_COLUMN = 2;
  static final int TIME_COLUMN = 3;
  static final int LOG_APPEND_TIME_COLUMN = 4;
  static final int EVENT_ID_COLUMN = 5;
  static final int FIRST_FIELD_COLUMN = 6;

  /** A value tag for a string that equals the record's key, and is therefore not stored. */
  static final int KEY_TAG = 64;

  /** A value tag, only inside a page, for a string that equals the column's previous string. */
  static final int REPEAT_TAG = 65;

  /** Replaces a column's common tag when each value has its own. */
  static final int MIXED_TAGS = 255;

  /** The position of the order cap in a value of {@link #LOG_APPEND_TIME_COLUMN}. */
  private static final int ORDER_CAP_SHIFT = 52;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private SegmentFormat() {}

  /** Returns whether a value with {@code tag} has a number or a string. */
  static boolean isStored(int tag) {
    return tag >= ValueTag.LONG && tag <= ValueTag.STRING;
  }

  /** Returns a value that identifies a section, and orders the sections of a file. */
  static long computeSectionId(int streamId, int entityId) {
    return (long) streamId << Integer.SIZE | entityId;
  }

  static int getStreamId(long sectionId) {
    return (int) (sectionId >>> Integer.SIZE);
  }

  static int getEntityId(long sectionId) {
    return (int) sectionId;
  }

  /**
   * Returns the value of {@link #LOG_APPEND_TIME_COLUMN}. It is negative if it also has a kind or
   * an order cap.
   */
  static long encodeLogAppendTime(FieldValues record) {
    long logAppendTime = record.getLogAppendTimeMillis();
    long capReduction =
        record.isCapped()
            ? logAppendTime + RecordTimes.MAX_ORDER_LEAD_MILLIS - record.getOrderCapMillis()
            : 0;
    long attributes = capReduction << ORDER_CAP_SHIFT | record.getKind().getCode();
    return attributes == 0 ? logAppendTime : -(attributes | logAppendTime << RecordKind.CODE_BITS);
  }

  static long decodeLogAppendTime(long encodedTime) {
    return encodedTime < 0
        ? (-encodedTime & ((1L << ORDER_CAP_SHIFT) - 1)) >> RecordKind.CODE_BITS
        : encodedTime;
  }

  static long decodeOrderCap(long encodedTime, boolean isBackfill) {
    if (isBackfill || encodedTime == RecordTimes.UNKNOWN_LOG_APPEND_TIME) {
      return RecordTimes.NO_ORDER_CAP;
    }
    long capReduction = encodedTime < 0 ? -encodedTime >> ORDER_CAP_SHIFT : 0;
    return decodeLogAppendTime(encodedTime) + RecordTimes.MAX_ORDER_LEAD_MILLIS - capReduction;
  }

  static RecordKind decodeKind(long encodedTime) {
    return encodedTime < 0 ? RecordKind.decode(-encodedTime) : RecordKind.EVENT;
  }

  /** Sets the last 4 bytes of a page to the checksum of the others. */
  static void writeChecksum(byte[] array, int start, int length) {
    INT_VIEW.set(array, start + length - CHECKSUM_BYTES, computeChecksum(array, start, length));
  }

  static void verifyChecksum(byte[] array, int start, int length) {
    if (length < CHECKSUM_BYTES
        || (int) INT_VIEW.get(array, start + length - CHECKSUM_BYTES)
            != computeChecksum(array, start, length)) {
      throw new MalformedDataException("a page of " + length + " bytes fails its checksum");
    }
  }

  private static int computeChecksum(byte[] array, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, start, length - CHECKSUM_BYTES);
    return (int) checksum.getValue();
  }
}
