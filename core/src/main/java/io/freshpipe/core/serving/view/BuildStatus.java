package io.freshpipe.core.serving.view;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.CodedEnum;

/**
 * What a replica tells the partition's other replicas about a version that is being replayed. It is
 * only advice on who folds what: a lost or outdated status costs time, and changes no value.
 *
 * @param isNodeFolding whether the sender folds any partition of the version for its peers
 * @param isNodeAtRateCap whether the sender uses all of its share of the rate cap
 * @param foldedCount how many of the view's input records the sender's rows hold
 * @param baseOffset that of the sender's newest base, or 0
 * @param baseBytes the size of that base
 * @param offeredMilliWorkers the thousandths of a CPU that the sender allows for background work,
 *     if it could start the partition's fold; or 0
 */
public record BuildStatus(
    int viewId,
    int partition,
    Phase phase,
    boolean isNodeFolding,
    long foldedCount,
    long baseOffset,
    long baseBytes,
    boolean isNodeAtRateCap,
    int offeredMilliWorkers) {
  private static final int RATE_CAP_TAG = 1;
  private static final int OFFER_TAG = 2;
  private static final Phase[] PHASES = Phase.values();

  /** The progress of the sender's build. */
  public enum Phase implements CodedEnum {
    WAITING(0),
    FOLDING(1),
    /** The sender has folded its history, and writes no further base for its peers. */
    BUILT(2);

    private final int code;

    Phase(int code) {
      this.code = code;
    }

    @Override
    public int getCode() {
      return code;
    }
  }

  /** Sends a status in the next frame for a peer. */
  @FunctionalInterface
  public interface Sender {
    void sendStatus(int peerId, BuildStatus status);
  }

  public static BuildStatus readFrom(ByteReader reader) {
    return new BuildStatus(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readCode(PHASES),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.seekField(RATE_CAP_TAG),
        reader.seekField(OFFER_TAG) ? reader.readVarInt() : 0);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId);
    writer.writeVarLong(partition);
    writer.writeCode(phase);
    writer.writeBoolean(isNodeFolding);
    writer.writeVarLong(foldedCount);
    writer.writeVarLong(baseOffset);
    writer.writeVarLong(baseBytes);
    if (isNodeAtRateCap) {
      writer.writeField(RATE_CAP_TAG, () -> {});
    }
    if (offeredMilliWorkers > 0) {
      writer.writeField(OFFER_TAG, () -> writer.writeVarLong(offeredMilliWorkers));
    }
  }
}
