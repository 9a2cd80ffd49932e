package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.catalog.StreamExtensions;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.rejected.RejectedPage;
import io.freshpipe.protocol.rejected.RejectedQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the messages of the client protocol. A frame is a 4-byte big-endian payload length and
 * the payload. The first payload in each direction is a {@link Handshake}; every later one is a
 * concatenation of messages. A message is a varint length, a type byte, the request id, the
 * required fields, and optional fields ({@link ByteWriter#writeField}). Invalid input throws {@link
 * MalformedDataException}.
 *
 * <p>The required fields of a released message never change. A receiver skips optional fields that
 * it does not know, so it must stay correct without them.
 */
public final class WireCodec {
  /** The size of a frame's length prefix, which does not count itself. */
  public static final int FRAME_HEADER_BYTES = 4;

  /** The limit on a frame's payload. A receiver closes the connection on a larger one. */
  public static final int MAX_FRAME_BYTES = 16 << 20;

  /** The limit on one answer's features, which leaves room for its other fields in a frame. */
  public static final int MAX_FEATURE_BYTES = MAX_FRAME_BYTES - 512;

  private static final int GET_ROUTING = 1;
  private static final int WRITE = 2;
  private static final int READ = 3;
  private static final int INSPECT = 4;
  private static final int REPORT_SOURCE = 5;
  private static final int ADVANCE_SEQUENCE = 6;
  private static final int READ_CLOCK = 7;
  private static final int LIST_REJECTED = 8;
  private static final int SCAN = 9;
  private static final int CHECK_OFFSETS = 10;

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
  private static final int WRITTEN_DUPLICATE_DETAILS_TAG = 1;
  private static final int WRITTEN_DEFERRED_TAG = 2;
  private static final int WRITTEN_APPEND_ROUND_TAG = 3;
  private static final int WRITTEN_STORED_EVENTS_TAG = 4;
  private static final int FAILURE_SPECIFIC_CODE_TAG = 1;
  private static final int WRITE_DROPS_FIELDS_TAG = 1;
  private static final int WRITE_ALLOWS_DEFERRAL_TAG = 2;
  private static final int WRITE_STREAMS_TAG = 3;
  private static final int WRITE_TARGET_NODE_TAG = 4;
  private static final int WRITE_BATCH_ID_TAG = 5;
  private static final int WRITE_DECISION_TAG = 6;
  private static final int WRITE_BACKLOG_TAG = 7;
  private static final int WRITE_ORIGINS_TAG = 9;
  private static final int WRITE_SEND_TIMES_TAG = 10;
  private static final int WRITE_URGENT_TAG = 11;
  private static final int WRITE_ACTIVE_VERSIONS_TAG = 12;
  private static final int CONTEXT_GROUP_TAG = 3;
  private static final int CONTEXT_LOAD_TAG = 4;
  private static final int CONTEXT_COLD_RANKS_TAG = 5;
  private static final int FAILURE_LOAD_TAG = 2;
  private static final int ROUTING_UNCONFIRMED_TAG = 1;
  private static final int ROUTING_STREAM_EXTENSIONS_TAG = 2;
  private static final int REPORT_KEY_COUNT_TAG = 1;

  private static final Stage[] STAGES = Stage.values();
  private static final ErrorCode[] ERROR_CODES = ErrorCode.values();

  private WireCodec() {}

  public static void writeRequest(Request request, ByteWriter writer) {
    int start = writer.beginDelimited();
    writeRequestBody(request, writer);
    writer.endDelimited(start);
  }

  private static void writeRequestBody(Request request, ByteWriter writer) {
    if (request instanceof Request.Read read) {
      writeHeader(READ, read.requestId(), writer);
      ReadCodec.writeRead(read, writer);
    } else if (request instanceof Request.ReadClock) {
      writeHeader(READ_CLOCK, request.requestId(), writer);
    } else if (request instanceof Request.CheckOffsets check) {
      writeHeader(CHECK_OFFSETS, check.requestId(), writer);
      check.historyId().writeTo(writer);
      writer.writeList(
          check.offsets().entrySet(),
          entry -> {
            writer.writeVarLong(entry.getKey());
            writer.writeVarLong(entry.getValue());
          });
    } else if (request instanceof Request.Write write) {
      writeHeader(WRITE, write.requestId(), writer);
      writer.writeVarLong(write.partition());
      writer.writeVarLong(write.metadataVersion());
      write.historyId().writeTo(writer);
      writer.writeBoolean(write.backfill());
      writer.writeBytes(write.records());
      if (write.dropsFields()) {
        writer.writeField(WRITE_DROPS_FIELDS_TAG, () -> {});
      }
      if (write.allowsDeferral()) {
        writer.writeField(WRITE_ALLOWS_DEFERRAL_TAG, () -> {});
      }
      if (!write.streams().isEmpty()) {
        writer.writeField(
            WRITE_STREAMS_TAG,
            () -> writer.writeList(write.streams(), stream -> writeFingerprint(stream, writer)));
      }
      if (write.targetNodeId() != NodeAddress.NO_NODE) {
        writer.writeField(WRITE_TARGET_NODE_TAG, () -> writer.writeVarLong(write.targetNodeId()));
      }
      if (write.batchId() != RecordBatch.NO_BATCH_ID) {
        writer.writeField(WRITE_BATCH_ID_TAG, () -> writer.writeVarLong(write.batchId()));
      }
      if (write.isDecision()) {
        writer.writeField(WRITE_DECISION_TAG, () -> {});
      }
      if (write.minBacklogCount() > 0) {
        writer.writeField(WRITE_BACKLOG_TAG, () -> writer.writeVarLong(write.minBacklogCount()));
      }
      if (write.hasCopies()) {
        writer.writeField(
            WRITE_ORIGINS_TAG,
            () -> writer.writeList(write.origins(), origin -> origin.writeTo(writer)));
      }
      if (!write.sendTimes().isEmpty()) {
        writer.writeField(
            WRITE_SEND_TIMES_TAG, () -> writer.writeList(write.sendTimes(), writer::writeVarLong));
      }
      if (write.isUrgent()) {
        writer.writeField(WRITE_URGENT_TAG, () -> {});
      }
      if (write.readsOnlyActiveVersions()) {
        writer.writeField(WRITE_ACTIVE_VERSIONS_TAG, () -> {});
      }
    } else if (request instanceof Request.ReportSource report) {
      writeHeader(REPORT_SOURCE, report.requestId(), writer);
      writer.writeVarLong(report.streamId());
      writer.writeString(report.source());
      report.progress().writeTo(writer);
      report.historyId().writeTo(writer);
      if (report.progress().keyCount() != SourceProgress.UNKNOWN_KEY_COUNT) {
        writer.writeField(
            REPORT_KEY_COUNT_TAG, () -> writer.writeVarLong(report.progress().keyCount()));
      }
    } else if (request instanceof Request.AdvanceSequence advance) {
      writeHeader(ADVANCE_SEQUENCE, advance.requestId(), writer);
      writer.writeLong(advance.sequence().producerId());
      writer.writeSignedVarLong(advance.sequence().epoch());
      writer.writeVarLong(advance.sequence().streamId());
      writer.writeSignedVarLong(advance.sequence().topicPartition());
      writer.writeSignedVarLong(advance.position());
    } else if (request instanceof Request.ListRejected list) {
      writeHeader(LIST_REJECTED, list.requestId(), writer);
      writer.writeVarLong(list.partition());
      writer.writeVarLong(list.partitionCount());
      list.query().writeTo(writer);
    } else if (request instanceof Request.Scan scan) {
      writeHeader(SCAN, scan.requestId(), writer);
      writer.writeVarLong(scan.partition());
      writer.writeVarLong(scan.partitionCount());
      writer.writeLong(scan.scanId());
      writer.writeVarLong(scan.metadataVersion());
      scan.historyId().writeTo(writer);
      writer.writeBytes(scan.query());
      writer.writeBytes(scan.position());
    } else if (request instanceof Request.Inspect inspect) {
      writeHeader(INSPECT, inspect.requestId(), writer);
      writer.writeVarLong(inspect.partition());
    } else {
      writeHeader(GET_ROUTING, request.requestId(), writer);
      Request.GetRouting getRouting = (Request.GetRouting) request;
      HistoryId knownId = getRouting.knownHistoryId();
      writer.writeSignedVarLong(getRouting.knownMetadataVersion());
      writer.writeBoolean(knownId != null);
      if (knownId != null) {
        knownId.writeTo(writer);
      }
    }
  }

  /** Reads the next request of a frame. The result shares no memory with {@code reader}. */
  public static Request readRequest(ByteReader reader) {
    int outerLimit = reader.beginDelimited();
    try {
      return readRequestBody(reader, reader::seekField);
    } finally {
      reader.endDelimited(outerLimit);
    }
  }

  private static Request readSourceReport(
      long requestId, ByteReader reader, IntPredicate seekField) {
    int streamId = reader.readVarInt();
    String source = reader.readString();
    SourceProgress progress = SourceProgress.readFrom(reader);
    HistoryId historyId = HistoryId.readFrom(reader);
    Set<Integer> keyCounts =
        seekField.test(REPORT_KEY_COUNT_TAG) ? Set.of(reader.readVarInt()) : Set.of();
    return new Request.ReportSource(
        requestId, streamId, source, progress.withKeyCounts(keyCounts), historyId);
  }

  /** Reads a request. {@code seekField} advances to an optional field, if the request has it. */
  private static Request readRequestBody(ByteReader reader, IntPredicate seekField) {
    int type = reader.readByte();
    long requestId = reader.readVarLong();
    return switch (type) {
      case READ -> ReadCodec.readRead(requestId, reader);
      case READ_CLOCK -> new Request.ReadClock(requestId);
      case CHECK_OFFSETS ->
          new Request.CheckOffsets(
              requestId,
              HistoryId.readFrom(reader),
              reader.readList(() -> Map.entry(reader.readVarInt(), reader.readVarLong())).stream()
                  .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)));
      case WRITE ->
          new Request.Write(
              requestId,
              reader.readVarInt(),
              reader.readVarLong(),
              HistoryId.readFrom(reader),
              reader.readBoolean(),
              reader.readBytes(),
              seekField.test(WRITE_DROPS_FIELDS_TAG),
              seekField.test(WRITE_ALLOWS_DEFERRAL_TAG),
              seekField.test(WRITE_STREAMS_TAG)
                  ? reader.readList(() -> readFingerprint(reader))
                  : List.of(),
              seekField.test(WRITE_TARGET_NODE_TAG) ? reader.readVarInt() : NodeAddress.NO_NODE,
              seekField.test(WRITE_BATCH_ID_TAG) ? reader.readVarInt() : RecordBatch.NO_BATCH_ID,
              seekField.test(WRITE_DECISION_TAG),
              seekField.test(WRITE_BACKLOG_TAG) ? reader.readVarInt() : 0,
              seekField.test(WRITE_ORIGINS_TAG)
                  ? reader.readList(() -> RecordOrigin.readFrom(reader))
                  : List.of(),
              seekField.test(WRITE_SEND_TIMES_TAG)
                  ? reader.readList(reader::readVarLong)
                  : List.of(),
              seekField.test(WRITE_URGENT_TAG),
              seekField.test(WRITE_ACTIVE_VERSIONS_TAG));
      case INSPECT -> new Request.Inspect(requestId, reader.readVarInt());
      case REPORT_SOURCE -> readSourceReport(requestId, reader, seekField);
      case LIST_REJECTED ->
          new Request.ListRejected(
              requestId, reader.readVarInt(), reader.readVarInt(), RejectedQuery.readFrom(reader));
      case SCAN ->
          new Request.Scan(
              requestId,
              reader.readVarInt(),
              reader.readVarInt(),
              reader.readLong(),
              reader.readVarLong(),
              HistoryId.readFrom(reader),
              reader.readBytes(),
              reader.readBytes());
      case ADVANCE_SEQUENCE ->
          new Request.AdvanceSequence(
              requestId,
              new ProducerSequence(
                  reader.readLong(),
                  (int) reader.readSignedVarLong(),
                  reader.readVarInt(),
                  (int) reader.readSignedVarLong()),
              (int) reader.readSignedVarLong());
      case GET_ROUTING ->
          new Request.GetRouting(
              requestId,
              reader.readSignedVarLong(),
              reader.readBoolean() ? HistoryId.readFrom(reader) : null);
      default -> throw new UnknownRequestException(type, requestId);
    };
  }

  public static void writeResponse(Response response, ByteWriter writer) {
    int start = writer.beginDelimited();
    writeRequiredFields(response, writer);
    writeOptionalFields(response, writer);
    writer.endDelimited(start);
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

  private static void writeDuplicate(Response.Duplicate duplicate, ByteWriter writer) {
    writer.writeBoolean(duplicate.conflict());
    writer.writeVarLong(duplicate.ageMillis());
  }

  private static void writeOptionalFields(Response response, ByteWriter writer) {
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
      writeRoutingFields(routing, writer);
    }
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

  private static void writeLoad(int tag, int loadPercent, ByteWriter writer) {
    if (loadPercent != Response.UNKNOWN_LOAD) {
      writer.writeField(tag, () -> writer.writeVarLong(loadPercent));
    }
  }

  private static int readLoad(int tag, ByteReader reader) {
    return reader.seekField(tag) ? reader.readVarInt() : Response.UNKNOWN_LOAD;
  }

  private static void writeRoutingFields(Response.Routing routing, ByteWriter writer) {
    if (!routing.confirmed()) {
      writer.writeField(ROUTING_UNCONFIRMED_TAG, () -> {});
    }
    List<StreamSchema> streams = routing.listStreams();
    if (streams.stream().anyMatch(StreamExtensions::hasExtension)) {
      writer.writeField(
          ROUTING_STREAM_EXTENSIONS_TAG, () -> StreamExtensions.writeExtensions(streams, writer));
    }
  }

  private static Response readRouting(long requestId, ByteReader reader) {
    long clusterTimeMillis = reader.readVarLong();
    RoutingTable table = reader.readBoolean() ? readRoutingTable(reader) : null;
    RoutingDelta delta = reader.readBoolean() ? RoutingDelta.readFrom(reader) : null;
    boolean isConfirmed = !reader.seekField(ROUTING_UNCONFIRMED_TAG);
    Response.Routing routing =
        new Response.Routing(requestId, clusterTimeMillis, table, isConfirmed, delta);
    return reader.seekField(ROUTING_STREAM_EXTENSIONS_TAG)
        ? routing.withStreams(StreamExtensions.readExtensions(routing.listStreams(), reader))
        : routing;
  }

  private static void writeRequiredFields(Response response, ByteWriter writer) {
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
      writer.writeVarLong(routing.clusterTimeMillis());
      RoutingTable table = routing.table();
      writer.writeBoolean(table != null);
      if (table != null) {
        writeRoutingTable(table, writer);
      }
      RoutingDelta delta = routing.delta();
      writer.writeBoolean(delta != null);
      if (delta != null) {
        delta.writeTo(writer);
      }
    }
  }

  /** Reads the next response of a frame. The result shares no memory with {@code reader}. */
  public static Response readResponse(ByteReader reader) {
    int outerLimit = reader.beginDelimited();
    Response response = readResponseBody(reader);
    reader.endDelimited(outerLimit);
    return response;
  }

  private static Response readResponseBody(ByteReader reader) {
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
      case ROUTING -> readRouting(requestId, reader);
      default -> throw new MalformedDataException("unknown response type " + type);
    };
  }

  public static void writeRoutingTable(RoutingTable table, ByteWriter writer) {
    writer.writeVarLong(table.metadataVersion());
    writer.writeList(table.nodes(), node -> writeNodeAddress(node, writer));
    writer.writeList(
        table.replicas(), nodeIds -> writer.writeList(nodeIds, id -> writer.writeVarLong(id)));
    writer.writeList(
        table.indexNodes(), nodeIds -> writer.writeList(nodeIds, id -> writer.writeVarLong(id)));
    CatalogCodec.write(table.catalog(), writer);
    table.history().writeTo(writer);
    table.zones().forEach(writer::writeString);
  }

  public static RoutingTable readRoutingTable(ByteReader reader) {
    long metadataVersion = reader.readVarLong();
    List<NodeAddress> nodes = reader.readList(() -> readNodeAddress(reader));
    return new RoutingTable(
        metadataVersion,
        nodes,
        reader.readList(() -> reader.readList(reader::readVarInt)),
        reader.readList(() -> reader.readList(reader::readVarInt)),
        CatalogCodec.read(reader),
        ClusterHistory.readFrom(reader),
        nodes.stream().map(node -> reader.readString()).toList());
  }

  public static void writeNodeAddress(NodeAddress node, ByteWriter writer) {
    writer.writeVarLong(node.id());
    writer.writeString(node.peerAddress());
    writer.writeString(node.clientAddress());
    writer.writeString(node.httpUrl());
    writer.writeString(node.kafkaAddress());
  }

  public static NodeAddress readNodeAddress(ByteReader reader) {
    return new NodeAddress(
        reader.readVarInt(),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readString());
  }

  static void writeOptionalString(@Nullable String value, ByteWriter writer) {
    writer.writeBoolean(value != null);
    if (value != null) {
      writer.writeString(value);
    }
  }

  static @Nullable String readOptionalString(ByteReader reader) {
    return reader.readBoolean() ? reader.readString() : null;
  }

  private static void writeFingerprint(StreamFingerprint fingerprint, ByteWriter writer) {
    writer.writeVarLong(fingerprint.streamId());
    writer.writeVarLong(fingerprint.fieldCount());
    writer.writeLong(fingerprint.hash());
  }

  private static StreamFingerprint readFingerprint(ByteReader reader) {
    return new StreamFingerprint(reader.readVarInt(), reader.readVarInt(), reader.readLong());
  }

  private static void writeHeader(int type, long requestId, ByteWriter writer) {
    writer.writeByte(type);
    writer.writeVarLong(requestId);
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
