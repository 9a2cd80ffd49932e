package io.freshpipe.cli.export;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The records that an export has covered. See journal/export-cursor.md.
 *
 * @param time the cluster time at which the export began
 * @param offsets the last offset of each partition
 * @param hasAllKeys false only for version 1, if its export took each event from its first key
 *     alone
 * @param missingCopies empty before version 3
 */
record ExportCursor(
    int streamId,
    HistoryId historyId,
    long time,
    boolean hasAllKeys,
    List<Long> offsets,
    List<MissingCopy> missingCopies) {
  private static final int VERSION = 3;

  ExportCursor(int streamId, HistoryId historyId, long time, List<Long> offsets) {
    this(streamId, historyId, time, true, offsets, List.of());
  }

  ExportCursor withMissingCopies(List<MissingCopy> copies) {
    return new ExportCursor(streamId, historyId, time, hasAllKeys, offsets, copies);
  }

  /** Throws {@link CommandException} unless {@link #formatText} returned {@code text}. */
  static ExportCursor parseText(String text) {
    try {
      ByteReader input = new ByteReader(Base64.getUrlDecoder().decode(text));
      int version = input.readVarInt();
      if (version >= 1 && version <= VERSION) {
        ExportCursor cursor =
            new ExportCursor(
                input.readVarInt(),
                HistoryId.readFrom(input),
                input.readVarLong(),
                version > 1 || input.readBoolean(),
                input.readList(input::readVarLong),
                List.of());
        if (version == VERSION) {
          long time = cursor.time();
          cursor =
              cursor.withMissingCopies(input.readList(() -> MissingCopy.readFrom(input, time)));
        }
        // The text ends in a checksum.
        if (!cursor.offsets().isEmpty() && cursor.formatText(version).equals(text)) {
          return cursor;
        }
      }
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw createInvalidError();
    }
    throw createInvalidError();
  }

  String formatText() {
    return formatText(VERSION);
  }

  private String formatText(int version) {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(version);
    output.writeVarLong(streamId);
    historyId.writeTo(output);
    output.writeVarLong(time);
    if (version == 1) {
      output.writeBoolean(hasAllKeys);
    }
    output.writeList(offsets, offset -> output.writeVarLong(offset));
    if (version == VERSION) {
      output.writeList(missingCopies, copy -> copy.writeTo(output, time));
    }
    CRC32C checksum = new CRC32C();
    checksum.update(output.toByteArray());
    output.writeVarLong(checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  /** After a split, a partition continues the offsets of its ancestor. */
  long getOffset(int partition) {
    return offsets.get(partition % offsets.size());
  }

  /**
   * Throws {@link CommandException} unless all events between this cursor and {@code next} can be
   * read.
   */
  void requireContinuation(ExportCursor next, StreamSchema stream, ClusterHistory history) {
    if (streamId != stream.id()) {
      throw new CommandException(
          "--since is the cursor of another stream than '" + stream.name() + "'");
    }
    if (!history.isValid(historyId)
        || IntStream.range(0, next.offsets.size())
            .anyMatch(partition -> next.getOffset(partition) < getOffset(partition))) {
      throw new CommandException(
          "--since is from another cluster, or from before a restore or recovery; export all events again");
    }
    if (time < next.time - stream.retentionMillis()) {
      throw new CommandException(
          "--since is from %s, and later events have expired; export all events again"
              .formatted(Instant.ofEpochMilli(time)));
    }
  }

  private static CommandException createInvalidError() {
    return new CommandException(
        "--since is not a complete cursor; pass the text after 'cursor: ' in an export's output");
  }
}
