package io.freshpipe.core.view;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * What a replica tells the partition's other replicas about a version that is being replayed. It is
 * only advice on who folds what: a lost or outdated status costs time, and changes no value.
 *
 * @param isNodeFolding whether the sender folds any partition of the version for its peers
 * @param foldedCount how many of the view's input records the sender's rows hold
 * @param checkpointOffset that of the sender's newest checkpoint, or 0
 * @param rowBytes the memory that the rows of that checkpoint take, or 0 if unknown
 */
public record BuildStatus(
    int viewId,
    int partition,
    Phase phase,
    boolean isNodeFolding,
    long foldedCount,
    long checkpointOffset,
    long rowBytes) {
  private static final Phase[] PHASES = Phase.values();

  /** The ordinal is the wire code. */
  public enum Phase {
    WAITING,
    FOLDING,
    /** The sender has folded its history, and writes no further checkpoint for its peers. */
    BUILT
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
        reader.readEnum(PHASES),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId);
    writer.writeVarLong(partition);
    writer.writeEnum(phase);
    writer.writeBoolean(isNodeFolding);
    writer.writeVarLong(foldedCount);
    writer.writeVarLong(checkpointOffset);
    writer.writeVarLong(rowBytes);
  }
}
