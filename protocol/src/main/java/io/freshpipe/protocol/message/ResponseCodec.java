package io.freshpipe.protocol.message;

import static io.freshpipe.protocol.message.WireCodec.readOptionalString;
import static io.freshpipe.protocol.message.WireCodec.writeHeader;
import static io.freshpipe.protocol.message.WireCodec.writeOptionalString;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.rejected.RejectedPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Encodes the bodies of {@link WireCodec}'s responses. */
final class ResponseCodec {
  private static final int ROUTING = 65;
  private static final int WRITTEN = 66;
  private static final int CONTEXT = 67;
  private static final int REPLICA_STATUS = 68;
  private static final int FAILURE = 69;
  private static final int SOURCE_WATERMARK = 70;
  private static final int SEQUENCE_POSITION = 71;
  private static final int CLOCK = 72;
  private static final int REJECTED_RECORDS = 73;
  private static final int SCAN_PAGE = 74;
  private static final int OFFSET_CHECK = 75;

  // The tags of optional fields. Each message type numbers its own, from 1.
  private static final int CONTEXT_FINGERPRINT_TAG = 1;
  private static final int CONTEXT_CLOCK_LIMITS_TAG = 2;
  private static final int CONTEXT_GROUP_TAG = 3;
  private static final int CONTEXT_LOAD_TAG = 4;
  private static final int CONTEXT_COLD_RANKS_TAG = 5;
  private static final int WRITTEN_DUPLICATE_DETAILS_TAG = 1;
  private static final int WRITTEN_DEFERRED_TAG = 2;
  private static final int WRITTEN_APPEND_ROUND_TAG = 3;
  private static final int WRITTEN_STORED_EVENTS_TAG = 4;
  private static final int FAILURE_SPECIFIC_CODE_TAG = 1;
  private static final int FAILURE_LOAD_TAG = 2;

  private static final Stage[] STAGES = Stage.values();
  private static final ErrorCode[] ERROR_CODES = ErrorCode.values();

  private ResponseCodec() {}

  static void writeRequiredFields(Response response, ByteWriter writer) {
    if (response instanceof Response.Context context) {
      writeContext(context, writer);
    } else if (response instanceof Response.Written written) {
      writeHeader(WRITTEN, written.requestId(), writer);
      writer.writeVarLong(written.lastOffset());
      writer.writeVarLong(written.logAppendTime());
      writer.writeBytes(written.duplicates().toByteArray());
    } else if (response instanceof Response.Failure failure) {
      writeHeader(FAILURE, failure.requestId(), writer);
      writer.writeCode(failure.code().getGeneralError());
      writer.writeVarLong(failure.leaderId());
      writer.writeVarLong(failure.metadataVersion());
      writer.writeString(failure.message());
    } else if (response instanceof Response.SourceWatermark watermark) {
      writeHeader(SOURCE_WATERMARK, watermark.requestId(), writer);
      watermark.watermark().writeTo(writer, writer::writeLong);
      watermark.barrier().writeTo(writer);
      writer.writeBoolean(watermark.isBarrierAccepted());
    } else if (response instanceof Response.RejectedRecords records) {
      writeHeader(REJECTED_RECORDS, records.requestId(), writer);
      writer.writeVarLong(records.offset());
      records.page().writeTo(writer);
    } else if (response instanceof Response.ScanPage page) {
      writeHeader(SCAN_PAGE, page.requestId(), writer);
      writer.writeBytes(page.rows());
      writer.writeBytes(page.position());
      writer.writeBoolean(page.isLast());
    } else if (response instanceof Response.SequencePosition position) {
      writeHeader(SEQUENCE_POSITION, position.requestId(), writer);
      writer.writeSignedVarLong(position.position());
    } else if (response instanceof Response.OffsetCheck check) {
      writeHeader(OFFSET_CHECK, check.requestId(), writer);
      writer.writeBoolean(check.hasLostEvents());
    } else if (response instanceof Response.Clock clock) {
      writeHeader(CLOCK, clock.requestId(), writer);
      clock.reading().writeTo(writer);
    } else if (response instanceof Response.ReplicaStatus status) {
      writeReplicaStatus(status, writer);
    } else {
      Response.Routing routing = (Response.Routing) response;
      writeHeader(ROUTING, routing.requestId(), writer);
      RoutingCodec.writeRouting(routing, writer);
    }
  }

  static void writeOptionalFields(Response response, ByteWriter writer) {
    if (response instanceof Response.Context context) {
      writeContextFields(context, writer);
    } else if (response instanceof Response.Written written) {
      if (!written.duplicateDetails().isEmpty()) {
        writer.writeField(
            WRITTEN_DUPLICATE_DETAILS_TAG,
            () ->
                writer.writeList(
                    written.duplicateDetails(), duplicate -> writeDuplicate(duplicate, writer)));
      }
      if (!written.deferred().isEmpty()) {
        writer.writeField(
            WRITTEN_DEFERRED_TAG, () -> writer.writeBytes(written.deferred().toByteArray()));
      }
      AppendRound round = written.appendRound();
      if (round != null) {
        writer.writeField(WRITTEN_APPEND_ROUND_TAG, () -> round.writeTo(writer));
      }
      if (written.duplicateDetails().stream().anyMatch(each -> each.event().isKnown())) {
        writer.writeField(WRITTEN_STORED_EVENTS_TAG, () -> writeStoredEvents(written, writer));
      }
    } else if (response instanceof Response.Failure failure) {
      if (failure.code() != failure.code().getGeneralError()) {
        writer.writeField(FAILURE_SPECIFIC_CODE_TAG, () -> writer.writeCode(failure.code()));
      }
      writeLoad(FAILURE_LOAD_TAG, failure.loadPercent(), writer);
    } else if (response instanceof Response.Routing routing) {
      RoutingCodec.writeRoutingFields(routing, writer);
    }
  }

  static Response readResponseBody(ByteReader reader) {
    int type = reader.readByte();
    long requestId = reader.readVarLong();
    return switch (type) {
      case CONTEXT -> readContext(requestId, reader);
      case WRITTEN -> readWritten(requestId, reader);
      case FAILURE -> readFailure(requestId, reader);
      case SEQUENCE_POSITION ->
          new Response.SequencePosition(requestId, (int) reader.readSignedVarLong());
      case OFFSET_CHECK -> new Response.OffsetCheck(requestId, reader.readBoolean());
      case CLOCK -> new Response.Clock(requestId, ClockReading.readFrom(reader));
      case REPLICA_STATUS -> readReplicaStatus(requestId, reader);
      case REJECTED_RECORDS ->
          new Response.RejectedRecords(
              requestId, reader.readVarLong(), RejectedPage.readFrom(reader));
      case SCAN_PAGE ->
          new Response.ScanPage(
              requestId, reader.readBytes(), reader.readBytes(), reader.readBoolean());
      case SOURCE_WATERMARK ->
          new Response.SourceWatermark(
              requestId,
              PartitionedWatermark.readFrom(reader, reader::readLong),
              Barrier.readFrom(reader),
              reader.readBoolean());
      case ROUTING -> RoutingCodec.readRouting(requestId, reader);
      default -> throw new MalformedDataException("unknown response type " + type);
    };
  }

  private static void writeContext(Response.Context context, ByteWriter writer) {
    writeHeader(CONTEXT, context.requestId(), writer);
    context.historyId().writeTo(writer);
    writer.writeVarLong(context.metadataVersion());
    writer.writeVarLong(context.viewId());
    writer.writeVarLong(context.offset());
    writer.writeVarLong(context.evaluatedAt());
    writer.writeVarLong(context.boundNanos());
    writer.writeCode(context.slowestStage());
    writeOptionalString(context.limitingSource(), writer);
    writer.writeBytes(context.features());
  }

  private static void writeContextFields(Response.Context context, ByteWriter writer) {
    if (context.viewFingerprint() != ViewFingerprint.NONE) {
      writer.writeField(CONTEXT_FINGERPRINT_TAG, () -> writer.writeLong(context.viewFingerprint()));
    }
    if (context.clockBaselines().hasReading()) {
      writer.writeField(CONTEXT_CLOCK_LIMITS_TAG, () -> context.clockBaselines().writeTo(writer));
    }
    if (!context.group().isEmpty()) {
      writer.writeField(CONTEXT_GROUP_TAG, () -> ReadArguments.writeGroup(context.group(), writer));
    }
    writeLoad(CONTEXT_LOAD_TAG, context.loadPercent(), writer);
    if (context.coldRankMask() != ColdRanks.NONE) {
      writer.writeField(CONTEXT_COLD_RANKS_TAG, () -> writer.writeVarLong(context.coldRankMask()));
    }
  }

  private static Response readContext(long requestId, ByteReader reader) {
    HistoryId historyId = HistoryId.readFrom(reader);
    return new Response.Context(
        requestId,
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readCode(STAGES),
        readOptionalString(reader),
        reader.readBytes(),
        reader.seekField(CONTEXT_FINGERPRINT_TAG) ? reader.readLong() : ViewFingerprint.NONE,
        reader.seekField(CONTEXT_CLOCK_LIMITS_TAG)
            ? ClockBaselines.readFrom(reader)
            : ClockBaselines.NONE,
        historyId,
        reader.seekField(CONTEXT_GROUP_TAG) ? ReadArguments.readGroup(reader) : List.of(),
        readLoad(CONTEXT_LOAD_TAG, reader),
        reader.seekField(CONTEXT_COLD_RANKS_TAG) ? reader.readVarInt() : ColdRanks.NONE);
  }

  private static void writeDuplicate(Response.Duplicate duplicate, ByteWriter writer) {
    writer.writeBoolean(duplicate.conflict());
    writer.writeVarLong(duplicate.ageMillis());
  }

  private static void writeStoredEvents(Response.Written written, ByteWriter writer) {
    for (Response.Duplicate duplicate : written.duplicateDetails()) {
      writer.writeVarLong(duplicate.event().offset());
      writer.writeVarLong(duplicate.event().logAppendTime());
    }
  }

  private static Response.Written readWritten(long requestId, ByteReader reader) {
    long lastOffset = reader.readVarLong();
    long logAppendTime = reader.readVarLong();
    BitSet duplicates = BitSet.valueOf(reader.readBytes());
    List<Response.Duplicate> details =
        reader.seekField(WRITTEN_DUPLICATE_DETAILS_TAG)
            ? reader.readList(
                () -> new Response.Duplicate(reader.readBoolean(), reader.readVarLong()))
            : List.of();
    BitSet deferred =
        reader.seekField(WRITTEN_DEFERRED_TAG) ? BitSet.valueOf(reader.readBytes()) : new BitSet();
    AppendRound round =
        reader.seekField(WRITTEN_APPEND_ROUND_TAG) ? AppendRound.readFrom(reader) : null;
    if (reader.seekField(WRITTEN_STORED_EVENTS_TAG)) {
      details = new ArrayList<>(details);
      details.replaceAll(
          each ->
              new Response.Duplicate(
                  each.conflict(),
                  each.ageMillis(),
                  new StoredEvent(reader.readVarLong(), reader.readVarLong())));
    }
    return new Response.Written(
        requestId, lastOffset, logAppendTime, duplicates, details, deferred, round);
  }

  private static void writeLoad(int tag, int loadPercent, ByteWriter writer) {
    if (loadPercent != Response.UNKNOWN_LOAD) {
      writer.writeField(tag, () -> writer.writeVarLong(loadPercent));
    }
  }

  private static int readLoad(int tag, ByteReader reader) {
    return reader.seekField(tag) ? reader.readVarInt() : Response.UNKNOWN_LOAD;
  }

  private static Response readFailure(long requestId, ByteReader reader) {
    ErrorCode error = reader.readCode(ERROR_CODES);
    int leaderId = reader.readVarInt();
    long metadataVersion = reader.readVarLong();
    String message = reader.readString();
    if (reader.seekField(FAILURE_SPECIFIC_CODE_TAG)) {
      int code = reader.readByte();
      error =
          Arrays.stream(ERROR_CODES)
              .filter(known -> known.getCode() == code)
              .findAny()
              .orElse(error);
    }
    return new Response.Failure(
        requestId, error, leaderId, metadataVersion, message, readLoad(FAILURE_LOAD_TAG, reader));
  }

  private static void writeReplicaStatus(Response.ReplicaStatus status, ByteWriter writer) {
    writeHeader(REPLICA_STATUS, status.requestId(), writer);
    writer.writeVarLong(status.leaderId());
    writer.writeVarLong(status.term());
    writeOptionalString(status.blockedReason(), writer);
    writer.writeList(
        status.watermarks(),
        watermark -> {
          writer.writeVarLong(watermark.offset());
          writer.writeVarLong(watermark.logAppendTime());
          writer.writeSignedVarLong(watermark.ageMillis());
        });
  }

  private static Response readReplicaStatus(long requestId, ByteReader reader) {
    return new Response.ReplicaStatus(
        requestId,
        reader.readVarInt(),
        reader.readVarLong(),
        readOptionalString(reader),
        reader.readList(
            () ->
                new Response.StageWatermark(
                    reader.readVarLong(), reader.readVarLong(), reader.readSignedVarLong())));
  }
}
