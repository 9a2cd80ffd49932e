package io.freshpipe.core.consensus.raft;

import io.freshpipe.core.consensus.raft.RaftMessage.Append;
import io.freshpipe.core.consensus.raft.RaftMessage.AppendReply;
import io.freshpipe.core.consensus.raft.RaftMessage.InstallSnapshot;
import io.freshpipe.core.consensus.raft.RaftMessage.Report;
import io.freshpipe.core.consensus.raft.RaftMessage.ReportRequest;
import io.freshpipe.core.consensus.raft.RaftMessage.TimeoutNow;
import io.freshpipe.core.consensus.raft.RaftMessage.VoteReply;
import io.freshpipe.core.consensus.raft.RaftMessage.VoteRequest;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.Map;
import java.util.TreeMap;

/** Encodes a {@link RaftMessage} as a type byte and its components in order. */
public final class RaftMessageCodec {
  private static final int APPEND = 1;
  private static final int APPEND_REPLY = 2;
  private static final int INSTALL_SNAPSHOT = 3;
  private static final int VOTE_REQUEST = 4;
  private static final int VOTE_REPLY = 5;
  private static final int TIMEOUT_NOW = 6;
  private static final int REPORT_REQUEST = 7;
  private static final int REPORT = 8;
  private static final int DETACH = 9;
  private static final int SEAL_REQUEST = 10;
  private static final int SEGMENT_OFFER = 11;
  private static final int FORWARDED_ENTRIES = 12;
  private static final int REMOVED_VOTER_TAG = 1;
  private static final int REACHES_ALL_FOLLOWERS_TAG = 1;
  private static final int RECENT_PRE_VOTE_TAG = 1;
  private static final int WAL_LOW_ON_SPACE_TAG = 2;
  private static final LeaderEligibility[] ELIGIBILITY_LEVELS = LeaderEligibility.values();

  private RaftMessageCodec() {}

  public static void writeMessage(RaftMessage message, ByteWriter writer) {
    switch (message) {
      case RaftMessage.Detach _ -> writer.writeByte(DETACH);
      case RaftMessage.SealRequest request -> {
        writer.writeByte(SEAL_REQUEST);
        writer.writeVarLong(request.offset());
      }
      case RaftMessage.SegmentOffer offer -> {
        writer.writeByte(SEGMENT_OFFER);
        writer.writeBytes(offer.payload());
      }
      case RaftMessage.ForwardedEntries forwarded -> {
        writer.writeByte(FORWARDED_ENTRIES);
        writer.writeVarLong(forwarded.term());
        writer.writeVarLong(forwarded.previousIndex());
        writer.writeList(forwarded.entries(), entry -> entry.writeTo(writer));
      }
      case Append append -> writeAppend(append, writer);
      case AppendReply reply -> writeAppendReply(reply, writer);
      case InstallSnapshot install -> {
        writer.writeByte(INSTALL_SNAPSHOT);
        writer.writeVarLong(install.term());
        install.base().writeTo(writer);
        writer.writeVarLong(install.replicatedOffset());
        if (install.base().removedVoterId() != NodeAddress.NO_NODE) {
          writer.writeField(
              REMOVED_VOTER_TAG, () -> writer.writeVarLong(install.base().removedVoterId()));
        }
      }
      case VoteRequest request -> {
        writer.writeByte(VOTE_REQUEST);
        writer.writeVarLong(request.term());
        request.position().writeTo(writer);
        writer.writeBoolean(request.preVote());
        writer.writeBoolean(request.transfer());
      }
      case VoteReply reply -> {
        writer.writeByte(VOTE_REPLY);
        writer.writeVarLong(reply.term());
        writer.writeBoolean(reply.preVote());
        writer.writeBoolean(reply.granted());
      }
      case TimeoutNow timeout -> {
        writer.writeByte(TIMEOUT_NOW);
        writer.writeVarLong(timeout.term());
      }
      case ReportRequest request -> {
        writer.writeByte(REPORT_REQUEST);
        writer.writeLong(request.requestId());
        request.startIds().writeTo(writer);
      }
      case Report report -> {
        writer.writeByte(REPORT);
        writer.writeLong(report.requestId());
        writer.writeVarLong(report.term());
        report.position().writeTo(writer);
        report.membership().writeTo(writer);
        writeIncarnations(report.incarnations(), writer);
        StartIds.writeMap(report.startIds(), writer);
        writer.writeBoolean(report.hasStarted());
      }
    }
  }

  public static RaftMessage readMessage(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case APPEND ->
          new Append(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readList(() -> LogEntry.readFrom(reader)),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readSignedVarLong(),
              reader.readVarInt(),
              reader.readBoolean(),
              reader.seekField(REACHES_ALL_FOLLOWERS_TAG));
      case APPEND_REPLY ->
          new AppendReply(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readSignedVarLong(),
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readCode(ELIGIBILITY_LEVELS),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.seekField(RECENT_PRE_VOTE_TAG),
              reader.seekField(WAL_LOW_ON_SPACE_TAG));
      case INSTALL_SNAPSHOT -> readInstallSnapshot(reader);
      case VOTE_REQUEST ->
          new VoteRequest(
              reader.readVarLong(),
              LogPosition.readFrom(reader),
              reader.readBoolean(),
              reader.readBoolean());
      case VOTE_REPLY ->
          new VoteReply(reader.readVarLong(), reader.readBoolean(), reader.readBoolean());
      case DETACH -> new RaftMessage.Detach();
      case SEAL_REQUEST -> new RaftMessage.SealRequest(reader.readVarLong());
      case SEGMENT_OFFER -> new RaftMessage.SegmentOffer(reader.readBytes());
      case FORWARDED_ENTRIES ->
          new RaftMessage.ForwardedEntries(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readList(() -> LogEntry.readFrom(reader)));
      case TIMEOUT_NOW -> new TimeoutNow(reader.readVarLong());
      case REPORT_REQUEST -> new ReportRequest(reader.readLong(), StartIds.readFrom(reader));
      case REPORT ->
          new Report(
              reader.readLong(),
              reader.readVarLong(),
              LogPosition.readFrom(reader),
              Membership.readFrom(reader),
              readIncarnations(reader),
              StartIds.readMap(reader),
              reader.readBoolean());
      default -> throw new MalformedDataException("unknown replication message type " + type);
    };
  }

  private static InstallSnapshot readInstallSnapshot(ByteReader reader) {
    long term = reader.readVarLong();
    LogSnapshot base = LogSnapshot.readFrom(reader);
    long replicatedOffset = reader.readVarLong();
    return new InstallSnapshot(
        term,
        reader.seekField(REMOVED_VOTER_TAG) ? base.withRemovedVoter(reader.readVarInt()) : base,
        replicatedOffset);
  }

  private static void writeIncarnations(Map<Integer, Long> incarnations, ByteWriter writer) {
    writer.writeList(
        incarnations.entrySet(),
        entry -> {
          writer.writeVarLong(entry.getKey());
          writer.writeLong(entry.getValue());
        });
  }

  private static Map<Integer, Long> readIncarnations(ByteReader reader) {
    Map<Integer, Long> incarnations = new TreeMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      incarnations.put(reader.readVarInt(), reader.readLong());
    }
    return incarnations;
  }

  private static void writeAppend(Append append, ByteWriter writer) {
    writer.writeByte(APPEND);
    writer.writeVarLong(append.term());
    writer.writeVarLong(append.previousIndex());
    writer.writeVarLong(append.previousTerm());
    writer.writeList(append.entries(), entry -> entry.writeTo(writer));
    writer.writeVarLong(append.commitIndex());
    writer.writeVarLong(append.durableIndex());
    writer.writeVarLong(append.lastIndex());
    writer.writeSignedVarLong(append.echoNanos());
    writer.writeVarLong(append.probeId());
    writer.writeBoolean(append.requestsReply());
    if (append.reachesAllFollowers()) {
      writer.writeField(REACHES_ALL_FOLLOWERS_TAG, () -> {});
    }
  }

  private static void writeAppendReply(AppendReply reply, ByteWriter writer) {
    writer.writeByte(APPEND_REPLY);
    writer.writeVarLong(reply.term());
    writer.writeVarLong(reply.matchIndex());
    writer.writeVarLong(reply.commitIndex());
    writer.writeSignedVarLong(reply.rejectedAfterIndex());
    writer.writeVarLong(reply.probeId());
    writer.writeVarLong(reply.archivedOffset());
    writer.writeCode(reply.eligibility());

    writer.writeBoolean(reply.acceptsWrites());
    writer.writeBoolean(reply.acceptsBackfill());
    writer.writeBoolean(reply.requestsProof());
    if (reply.hasRecentPreVote()) {
      writer.writeField(RECENT_PRE_VOTE_TAG, () -> {});
    }
    if (reply.isWalLowOnSpace()) {
      writer.writeField(WAL_LOW_ON_SPACE_TAG, () -> {});
    }
  }
}
