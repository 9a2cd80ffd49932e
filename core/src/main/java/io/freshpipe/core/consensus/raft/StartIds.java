package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The ids of one replica's latest starts. A copy of a stopped node's disk lacks all later ones.
 *
 * @param ids ascending; each is a sequence number above 32 random bits
 */
public record StartIds(List<Long> ids) {
  public static final StartIds NONE = new StartIds(List.of());

  /** A list with fewer ids has all that the replica has had. */
  private static final int RETAINED_ID_COUNT = 16;

  static StartIds readFrom(ByteReader reader) {
    return new StartIds(reader.readList(reader::readVarLong));
  }

  static Map<Integer, StartIds> readMap(ByteReader reader) {
    Map<Integer, StartIds> idsByNode = new TreeMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      idsByNode.put(reader.readVarInt(), readFrom(reader));
    }
    return idsByNode;
  }

  static void writeMap(Map<Integer, StartIds> idsByNode, ByteWriter writer) {
    writer.writeList(
        idsByNode.entrySet(),
        entry -> {
          writer.writeVarLong(entry.getKey());
          entry.getValue().writeTo(writer);
        });
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(ids, writer::writeVarLong);
  }

  StartIds withNextId(int nonce) {
    long sequence = ids.isEmpty() ? 0 : (ids.getLast() >>> Integer.SIZE) + 1;
    return mergeWith(
        new StartIds(List.of((sequence << Integer.SIZE) | Integer.toUnsignedLong(nonce))));
  }

  /** Adds the ids that {@link #containsAll} would miss. */
  StartIds mergeWith(StartIds other) {
    return new StartIds(
        Stream.concat(ids.stream(), other.ids.stream().filter(id -> !containsId(id)))
            .sorted()
            .toList());
  }

  StartIds removeOldIds() {
    return new StartIds(ids.subList(Math.max(0, ids.size() - RETAINED_ID_COUNT), ids.size()));
  }

  /** Returns whether every id of {@code other} is in this list, or too old to be. */
  boolean containsAll(StartIds other) {
    return other.ids.stream().allMatch(this::containsId);
  }

  private boolean containsId(long id) {
    return (ids.size() >= RETAINED_ID_COUNT && id < ids.getFirst())
        || Collections.binarySearch(ids, id) >= 0;
  }
}
