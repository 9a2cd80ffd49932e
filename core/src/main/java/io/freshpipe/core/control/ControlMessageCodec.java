package io.freshpipe.core.control;

import io.freshpipe.core.control.ControlMessage.AdminReply;
import io.freshpipe.core.control.ControlMessage.AdminRequest;
import io.freshpipe.core.control.ControlMessage.Deltas;
import io.freshpipe.core.control.ControlMessage.Envelope;
import io.freshpipe.core.control.ControlMessage.Fetch;
import io.freshpipe.core.control.ControlMessage.Heartbeat;
import io.freshpipe.core.control.ControlMessage.LeaderHint;
import io.freshpipe.core.control.ControlMessage.Refusal;
import io.freshpipe.core.control.ControlMessage.Registration;
import io.freshpipe.core.control.ControlMessage.RelayRequest;
import io.freshpipe.core.control.ControlMessage.Relayed;
import io.freshpipe.core.control.ControlMessage.Report;
import io.freshpipe.core.control.ControlMessage.Snapshot;
import io.freshpipe.core.control.ControlMessage.StatusReply;
import io.freshpipe.core.control.ControlMessage.StatusRequest;
import io.freshpipe.core.control.ControlMessage.VersionAck;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.nio.ByteBuffer;

/** The wire format: a version byte, the envelope's fields, a type code and the message's fields. */
final class ControlMessageCodec {
  private static final int FORMAT_VERSION = 3;

  /** The ordinal is the wire code. */
  private enum MessageType {
    REGISTRATION,
    REPORT,
    VERSION_ACK,
    ADMIN_REQUEST,
    STATUS_REQUEST,
    HEARTBEAT,
    LEADER_HINT,
    ADMIN_REPLY,
    STATUS_REPLY,
    FETCH,
    DELTAS,
    SNAPSHOT,
    REFUSAL,
    RELAY_REQUEST,
    RELAYED
  }

  /** The ordinal is the wire code. */
  private enum CommandType {
    APPLY,
    PAUSE,
    RESUME,
    CANCEL,
    PROMOTE,
    DROP,
    DRAIN
  }

  private ControlMessageCodec() {}

  static byte[] encodeEnvelope(Envelope envelope) {
    ByteWriter output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeString(envelope.clusterId());
    output.writeVarLong(envelope.senderVersion());
    writeMessage(output, envelope.message());
    return output.toByteArray();
  }

  static Envelope decodeEnvelope(byte[] payload) {
    ByteReader input = new ByteReader(payload);
    WireFields.readFormatVersion(input, "control message", FORMAT_VERSION);
    return new Envelope(input.readString(), input.readVarLong(), readMessage(input, false));
  }

  private static void writeMessage(ByteWriter output, ControlMessage message) {
    switch (message) {
      case Registration registration -> {
        WireFields.writeEnum(output, MessageType.REGISTRATION);
        MetadataCodec.writeNodeInfo(output, registration.node());
      }
      case Report report -> {
        WireFields.writeEnum(output, MessageType.REPORT);
        output.writeVarLong(report.term());
        output.writeVarLong(report.round());
        ReportCodec.writeReport(output, report.report());
      }
      case VersionAck _ -> WireFields.writeEnum(output, MessageType.VERSION_ACK);
      case AdminRequest request -> {
        WireFields.writeEnum(output, MessageType.ADMIN_REQUEST);
        output.writeLong(request.requestId());
        output.writeVarLong(request.baseVersion());
        writeCommand(output, request.command());
      }
      case StatusRequest request -> {
        WireFields.writeEnum(output, MessageType.STATUS_REQUEST);
        output.writeLong(request.requestId());
        output.writeBoolean(request.includesTopology());
      }
      case Heartbeat heartbeat -> {
        WireFields.writeEnum(output, MessageType.HEARTBEAT);
        output.writeVarLong(heartbeat.term());
        output.writeVarLong(heartbeat.round());
        WireFields.writeMap(output, heartbeat.replayedEventCounts(), output::writeVarLong);
        WireFields.writeMap(output, heartbeat.totalEventCounts(), output::writeVarLong);
      }
      case LeaderHint hint -> {
        WireFields.writeEnum(output, MessageType.LEADER_HINT);
        output.writeVarLong(hint.leaderId());
      }
      case AdminReply reply -> {
        WireFields.writeEnum(output, MessageType.ADMIN_REPLY);
        output.writeLong(reply.requestId());
        MetadataCodec.writeResult(output, reply.result());
      }
      case StatusReply reply -> {
        WireFields.writeEnum(output, MessageType.STATUS_REPLY);
        output.writeLong(reply.requestId());
        ReportCodec.writeSummary(output, reply.summary());
        WireFields.writeOptional(
            output,
            reply.topology(),
            topology ->
                output.writeBytes(topology.array(), topology.arrayOffset(), topology.limit()));
      }
      case Fetch _ -> WireFields.writeEnum(output, MessageType.FETCH);
      case Deltas deltas -> {
        WireFields.writeEnum(output, MessageType.DELTAS);
        output.writeList(
            deltas.deltas(), delta -> output.writeBytes(MetadataCodec.encodeDelta(delta)));
      }
      case Snapshot snapshot -> {
        WireFields.writeEnum(output, MessageType.SNAPSHOT);
        output.writeBytes(MetadataCodec.encodeMetadata(snapshot.metadata()));
      }
      case RelayRequest request -> {
        WireFields.writeEnum(output, MessageType.RELAY_REQUEST);
        WireFields.writeNodeIds(output, request.recipientIds());
        writeMessage(output, request.message());
      }
      case Relayed relayed -> {
        WireFields.writeEnum(output, MessageType.RELAYED);
        output.writeVarLong(relayed.originId());
        output.writeVarLong(relayed.originVersion());
        writeMessage(output, relayed.message());
      }
      case Refusal _ -> WireFields.writeEnum(output, MessageType.REFUSAL);
    }
  }

  private static ControlMessage readMessage(ByteReader input, boolean isRelayed) {
    MessageType type = input.readEnum(MessageType.values());
    if (isRelayed && (type == MessageType.RELAY_REQUEST || type == MessageType.RELAYED)) {
      throw new MalformedDataException("a relayed control message has the type " + type);
    }
    return switch (type) {
      case REGISTRATION -> new Registration(MetadataCodec.readNodeInfo(input));
      case REPORT ->
          new Report(input.readVarLong(), input.readVarLong(), ReportCodec.readReport(input));
      case VERSION_ACK -> new VersionAck();
      case ADMIN_REQUEST ->
          new AdminRequest(input.readLong(), input.readVarLong(), readCommand(input));
      case STATUS_REQUEST -> new StatusRequest(input.readLong(), input.readBoolean());
      case HEARTBEAT ->
          new Heartbeat(
              input.readVarLong(),
              input.readVarLong(),
              WireFields.readMap(input, input::readVarLong),
              WireFields.readMap(input, input::readVarLong));
      case LEADER_HINT -> new LeaderHint(input.readVarInt());
      case ADMIN_REPLY -> new AdminReply(input.readLong(), MetadataCodec.readResult(input));
      case STATUS_REPLY ->
          new StatusReply(
              input.readLong(),
              ReportCodec.readSummary(input),
              WireFields.readOptional(input, () -> ByteBuffer.wrap(input.readBytes())));
      case FETCH -> new Fetch();
      case DELTAS -> new Deltas(input.readList(() -> MetadataCodec.decodeDelta(input.readBytes())));
      case SNAPSHOT -> new Snapshot(MetadataCodec.decodeMetadata(input.readBytes()));
      case RELAY_REQUEST ->
          new RelayRequest(WireFields.readNodeIds(input), readMessage(input, true));
      case RELAYED ->
          new Relayed(input.readVarInt(), input.readVarLong(), readMessage(input, true));
      case REFUSAL -> new Refusal();
    };
  }

  private static void writeCommand(ByteWriter output, AdminCommand command) {
    switch (command) {
      case AdminCommand.Apply apply -> {
        WireFields.writeEnum(output, CommandType.APPLY);
        output.writeString(apply.yaml());
        output.writeSignedVarLong(apply.maxRate());
      }
      case AdminCommand.Pause pause -> writeViewCommand(output, CommandType.PAUSE, pause);
      case AdminCommand.Resume resume -> writeViewCommand(output, CommandType.RESUME, resume);
      case AdminCommand.Cancel cancel -> writeViewCommand(output, CommandType.CANCEL, cancel);
      case AdminCommand.Promote promote -> writeViewCommand(output, CommandType.PROMOTE, promote);
      case AdminCommand.Drop drop -> writeViewCommand(output, CommandType.DROP, drop);
      case AdminCommand.Drain drain -> {
        WireFields.writeEnum(output, CommandType.DRAIN);
        output.writeSignedVarLong(drain.nodeId());
      }
    }
  }

  private static void writeViewCommand(
      ByteWriter output, CommandType type, AdminCommand.ViewCommand command) {
    WireFields.writeEnum(output, type);
    output.writeString(command.view());
    output.writeSignedVarLong(command.version());
  }

  private static AdminCommand readCommand(ByteReader input) {
    return switch (input.readEnum(CommandType.values())) {
      case APPLY -> new AdminCommand.Apply(input.readString(), input.readSignedVarLong());
      case PAUSE -> new AdminCommand.Pause(input.readString(), WireFields.readSignedInt(input));
      case RESUME -> new AdminCommand.Resume(input.readString(), WireFields.readSignedInt(input));
      case CANCEL -> new AdminCommand.Cancel(input.readString(), WireFields.readSignedInt(input));
      case PROMOTE -> new AdminCommand.Promote(input.readString(), WireFields.readSignedInt(input));
      case DROP -> new AdminCommand.Drop(input.readString(), WireFields.readSignedInt(input));
      case DRAIN -> new AdminCommand.Drain(WireFields.readSignedInt(input));
    };
  }
}
