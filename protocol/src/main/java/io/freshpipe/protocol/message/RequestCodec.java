package io.freshpipe.protocol.message;

import static io.freshpipe.protocol.message.WireCodec.writeHeader;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordOrigin;
import io.freshpipe.protocol.rejected.RejectedQuery;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Encodes the bodies of {@link WireCodec}'s requests. */
final class RequestCodec {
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

  // The tags of optional fields. Each message type numbers its own, from 1.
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
  private static final int REPORT_KEY_COUNT_TAG = 1;

  private RequestCodec() {}

  static void writeRequestBody(Request request, ByteWriter writer) {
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

  /** Reads a request. {@code seekField} advances to an optional field, if the request has it. */
  static Request readRequestBody(ByteReader reader, IntPredicate seekField) {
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

  private static void writeFingerprint(StreamFingerprint fingerprint, ByteWriter writer) {
    writer.writeVarLong(fingerprint.streamId());
    writer.writeVarLong(fingerprint.fieldCount());
    writer.writeLong(fingerprint.hash());
  }

  private static StreamFingerprint readFingerprint(ByteReader reader) {
    return new StreamFingerprint(reader.readVarInt(), reader.readVarInt(), reader.readLong());
  }
}
