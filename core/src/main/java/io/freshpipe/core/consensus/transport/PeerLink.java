package io.freshpipe.core.consensus.transport;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.ClockHistory;
import io.freshpipe.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One shard's exchange of frames with one peer, and the choice of its accepted incarnation. Each of
 * the peer's shards that overlaps this one gets all of its frames.
 *
 * <pre>
 * byte    format version
 * ...     sender's {@link ShardId}
 * varint  sender id
 * int64   sender incarnation
 * varint  sequence number among that shard's frames
 * varint  sender's monotonic clock
 * int64   sender's wall clock
 * ...     sender's {@link MetadataStamp}
 * int64   receiver's incarnation, as the sender last saw it
 * varint  echo: the latest clock reading received from that incarnation
 * byte    1 if the sender needs an answer: to adopt that incarnation, or as a clock sample
 * ...     messages, each a varint length, a {@link PeerChannel} code and a body
 * </pre>
 *
 * <p>Each clock reading is a challenge, and its echo the response. A new incarnation is adopted
 * once it echoes a reading later than the previous adoption: it was then alive after the previously
 * adopted one had started, so it is the newer of the two. Messages are exchanged only between
 * incarnations that have adopted each other, in order, with losses.
 *
 * <p>The replaced incarnation may only be paused, so it is retired: its frames never count again. A
 * restart forgets that. But a link has a retired incarnation at one end only, the one that outlived
 * the other, unless one node has had two live processes. So an end with a retired incarnation says
 * so, in an optional field of each frame's last message.
 */
final class PeerLink {
  private static final int FORMAT_VERSION = 7;
  static final long NO_INCARNATION = 0;

  /** The tag of that field, which has no value. A message's own fields have lower tags. */
  static final int RETIREMENT_TAG = 64;

  private final int peerId;
  private final long ownIncarnation;
  private final ShardId ownShard;
  private final ByteWriter messages = new ByteWriter();
  private final Set<Long> retiredIncarnations = ConcurrentHashMap.newKeySet();
  private final ClockHistory clockHistory = new ClockHistory();
  private final SuspensionDetector suspensionDetector = new SuspensionDetector();
  private int lastMessageStart;
  private long sentFrameCount;
  private long adoptedIncarnation = NO_INCARNATION;
  private long adoptedNanos;
  private long receivedEchoNanos;
  // By the index of the peer's shard.
  private long[] receivedSequences = new long[0];
  private long echoIncarnation = NO_INCARNATION;
  private long echoNanos;

  private boolean isScheduled;
  private boolean isAnswerRequested;
  private boolean isConflictReported;

  /** What a received frame means for the link. */
  enum Receipt {
    /** A duplicate or a reordered frame, or one of a retired incarnation. */
    IGNORED,
    /** A step of the handshake, which needs an answer and whose messages are void. */
    CHALLENGED,
    /** The first valid frame of a new incarnation. */
    ADOPTED,
    ACCEPTED
  }

  /** The fields that precede a frame's messages. */
  record Header(
      ShardId shard,
      int senderId,
      long incarnation,
      long sequence,
      long senderNanos,
      long wallMillis,
      MetadataStamp metadata,
      long echoIncarnation,
      long echoNanos,
      boolean needsAnswer) {
    /** Reads the start of a frame. */
    static ShardId readShard(ByteReader reader) {
      int version = reader.readByte();
      if (version != FORMAT_VERSION) {
        throw new MalformedDataException(
            "peer frame has format version "
                + version
                + ", but this release reads "
                + FORMAT_VERSION);
      }
      return ShardId.readFrom(reader);
    }

    static Header readFrom(ByteReader reader) {
      return new Header(
          readShard(reader),
          reader.readVarInt(),
          reader.readLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readLong(),
          MetadataStamp.readFrom(reader),
          reader.readLong(),
          reader.readVarLong(),
          reader.readBoolean());
    }
  }

  PeerLink(int peerId, long ownIncarnation, ShardId ownShard) {
    this.ownShard = ownShard;
    this.peerId = peerId;
    this.ownIncarnation = ownIncarnation;
  }

  int getPeerId() {
    return peerId;
  }

  /** Starts a message of the next frame. It ends with the next message, or with the frame. */
  ByteWriter beginMessage(PeerChannel channel) {
    endLastMessage();
    lastMessageStart = messages.beginDelimited();
    messages.writeCode(channel);
    return messages;
  }

  int getMessageBytes() {
    return messages.getSize();
  }

  /** Marks the link as having a frame to send, and returns whether it had none before. */
  boolean markScheduled() {
    boolean wasScheduled = isScheduled;
    isScheduled = true;
    return !wasScheduled;
  }

  /** Makes the peer answer the next frame, even if it has no message to send. */
  void requestAnswer() {
    isAnswerRequested = true;
  }

  ClockHistory getClockHistory() {
    return clockHistory;
  }

  SuspensionDetector getSuspensionDetector() {
    return suspensionDetector;
  }

  long getReceivedEchoNanos() {
    return receivedEchoNanos;
  }

  /** Returns the latest clock reading of the incarnation that sent the last frame. */
  long getPeerNanos() {
    return echoNanos;
  }

  long getAdoptedIncarnation() {
    return adoptedIncarnation;
  }

  /** Any thread may call this. */
  boolean isRetired(long incarnation) {
    return retiredIncarnations.contains(incarnation);
  }

  /**
   * Notes that the adopted incarnation has retired one of this node's. Returns true, once for each
   * adoption, if this end has retired one too.
   */
  boolean detectConflict() {
    if (isConflictReported || retiredIncarnations.isEmpty()) {
      return false;
    }
    isConflictReported = true;
    return true;
  }

  Receipt receiveHeader(Header header, long nowNanos) {
    boolean isAdopted = header.incarnation() == adoptedIncarnation;
    int shardIndex = header.shard().index();
    if (shardIndex >= receivedSequences.length) {
      receivedSequences = Arrays.copyOf(receivedSequences, shardIndex + 1);
    }
    if (isAdopted && header.sequence() <= receivedSequences[shardIndex]) {
      return Receipt.IGNORED;
    }
    if (!isAdopted && isRetired(header.incarnation())) {
      return Receipt.IGNORED;
    }
    // The frames of different shards arrive in any order.
    echoNanos =
        header.incarnation() == echoIncarnation
            ? Math.max(echoNanos, header.senderNanos())
            : header.senderNanos();
    echoIncarnation = header.incarnation();
    if (header.echoIncarnation() != ownIncarnation
        || (!isAdopted && header.echoNanos() <= adoptedNanos)) {
      return Receipt.CHALLENGED;
    }
    if (!isAdopted) {
      Arrays.fill(receivedSequences, 0);
    }
    receivedSequences[shardIndex] = header.sequence();
    receivedEchoNanos = Math.max(receivedEchoNanos, header.echoNanos());
    if (isAdopted) {
      return Receipt.ACCEPTED;
    }
    if (adoptedIncarnation != NO_INCARNATION) {
      retiredIncarnations.add(adoptedIncarnation);
    }
    isConflictReported = false;
    adoptedIncarnation = header.incarnation();
    adoptedNanos = nowNanos;
    clockHistory.clear();
    suspensionDetector.onPeerRestarted();
    messages.truncate(0);
    return Receipt.ADOPTED;
  }

  byte[] takeFrame(int ownId, NodeClock clock, MetadataStamp metadata) {
    if (messages.getSize() > 0) {
      writeFrameFields(messages);
    }
    endLastMessage();
    isScheduled = false;
    return createFrame(messages, ownId, clock, metadata);
  }

  /** Appends the frame's optional fields to its last message, which must still be open. */
  void writeFrameFields(ByteWriter message) {
    if (!retiredIncarnations.isEmpty()) {
      message.writeField(RETIREMENT_TAG, () -> {});
    }
  }

  /** Moves the complete messages in {@code body} into the link's next frame. */
  byte[] createFrame(ByteWriter body, int ownId, NodeClock clock, MetadataStamp metadata) {
    boolean isHandshakePending =
        adoptedIncarnation == NO_INCARNATION || echoIncarnation != adoptedIncarnation;
    if (isHandshakePending) {
      body.truncate(0);
    }
    ByteWriter header = new ByteWriter(64);
    header.writeByte(FORMAT_VERSION);
    ownShard.writeTo(header);
    header.writeVarLong(ownId);
    header.writeLong(ownIncarnation);
    header.writeVarLong(++sentFrameCount);
    header.writeVarLong(clock.getMonotonicNanos());
    header.writeLong(clock.getWallMillis());
    metadata.writeTo(header);
    header.writeLong(echoIncarnation);
    header.writeVarLong(echoNanos);
    header.writeBoolean(isHandshakePending || isAnswerRequested);
    isAnswerRequested = false;
    byte[] frame = Arrays.copyOf(header.getArray(), header.getSize() + body.getSize());
    System.arraycopy(body.getArray(), 0, frame, header.getSize(), body.getSize());
    body.clearAndTrim();
    return frame;
  }

  private void endLastMessage() {
    if (messages.getSize() > 0) {
      messages.endDelimited(lastMessageStart);
    }
  }
}
