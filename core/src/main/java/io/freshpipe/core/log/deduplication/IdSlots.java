package io.freshpipe.core.log.deduplication;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A queue of fixed-size slots, one for each recent id, in the order of their arrival. An append
 * writes consecutive bytes, and an eviction frees whole chunks, so neither misses the CPU's cache
 * for each id. A slot is named by its sequence number, which wraps.
 *
 * <pre>
 *  0  int64  hash, or 0 after a removal
 *  8  int64  times
 * 16  int64  details
 * 24  int32  flags
 * </pre>
 *
 * <p>{@link RecentIds} defines the last three.
 */
final class IdSlots {
  private static final int SLOT_BYTES = 28;
  private static final int TIMES_POSITION = 8;
  private static final int DETAILS_POSITION = 16;
  private static final int FLAGS_POSITION = 24;
  private static final int CHUNK_BITS = 8;
  private static final int CHUNK_SLOT_COUNT = 1 << CHUNK_BITS;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  // Ring buffers of the same length, which is a power of two.
  private byte[] @Nullable [] chunks = new byte[1][];
  // By slot, the unsigned epoch second of a send time, or 0. A chunk allocates it on demand.
  private int[] @Nullable [] sendSeconds = new int[1][];
  // The chunk of the last slot, which saves an append two dependent cache misses.
  private byte @Nullable [] lastChunk;
  private int firstSlot;
  private int endSlot;
  private long memoryBytes;

  IdSlots() {
    this(0);
  }

  /** {@code firstSlot} must start a chunk. */
  IdSlots(int firstSlot) {
    this.firstSlot = firstSlot;
    endSlot = firstSlot;
  }

  int getFirstSlot() {
    return firstSlot;
  }

  int getEndSlot() {
    return endSlot;
  }

  int getSlotCount() {
    return endSlot - firstSlot;
  }

  boolean containsSlot(int slot) {
    return Integer.compareUnsigned(slot - firstSlot, endSlot - firstSlot) < 0;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  void addSlot(long hash, long times, long details, int flags, int sendSecond) {
    if (getSlotInChunk(endSlot) == 0) {
      addChunk();
    }
    byte[] chunk = Objects.requireNonNull(lastChunk);
    int position = getPosition(endSlot);
    LONGS.set(chunk, position, hash);
    LONGS.set(chunk, position + TIMES_POSITION, times);
    LONGS.set(chunk, position + DETAILS_POSITION, details);
    INTS.set(chunk, position + FLAGS_POSITION, flags);
    if (sendSecond != 0) {
      storeSendSecond(endSlot, sendSecond);
    }
    endSlot++;
  }

  long getHash(int slot) {
    return (long) LONGS.get(getChunk(slot), getPosition(slot));
  }

  long getTimes(int slot) {
    return (long) LONGS.get(getChunk(slot), getPosition(slot) + TIMES_POSITION);
  }

  long getDetails(int slot) {
    return (long) LONGS.get(getChunk(slot), getPosition(slot) + DETAILS_POSITION);
  }

  int getFlags(int slot) {
    return (int) INTS.get(getChunk(slot), getPosition(slot) + FLAGS_POSITION);
  }

  int getSendSecond(int slot) {
    int[] seconds = sendSeconds[getChunkIndex(slot)];
    return seconds == null ? 0 : seconds[getSlotInChunk(slot)];
  }

  /** Makes {@code slot} match no hash. It keeps its memory until it is the first. */
  void clearHash(int slot) {
    LONGS.set(getChunk(slot), getPosition(slot), 0L);
  }

  /** Removes the slots before {@code newFirstSlot}. An empty queue keeps no chunk. */
  void removeSlotsBefore(int newFirstSlot) {
    int removedCount = Objects.checkIndex(newFirstSlot - firstSlot, getSlotCount() + 1);
    if (removedCount == 0) {
      return;
    }
    int keptSlot = newFirstSlot;
    if (keptSlot == endSlot) {
      endSlot = getChunkStart(endSlot + CHUNK_SLOT_COUNT - 1);
      keptSlot = endSlot;
      lastChunk = null;
    }
    for (int slot = getChunkStart(firstSlot);
        slot != getChunkStart(keptSlot);
        slot += CHUNK_SLOT_COUNT) {
      int index = getChunkIndex(slot);
      memoryBytes -=
          CHUNK_SLOT_COUNT * (SLOT_BYTES + (sendSeconds[index] == null ? 0L : Integer.BYTES));
      chunks[index] = null;
      sendSeconds[index] = null;
    }
    firstSlot = keptSlot;
  }

  private void addChunk() {
    if (chunks[getChunkIndex(endSlot)] != null) {
      byte[] @Nullable [] oldChunks = chunks;
      int[] @Nullable [] oldSeconds = sendSeconds;
      chunks = new byte[2 * oldChunks.length][];
      sendSeconds = new int[chunks.length][];
      for (int slot = getChunkStart(firstSlot); slot != endSlot; slot += CHUNK_SLOT_COUNT) {
        int index = getChunkIndex(slot);
        chunks[index] = oldChunks[index % oldChunks.length];
        sendSeconds[index] = oldSeconds[index % oldChunks.length];
      }
    }
    lastChunk = new byte[CHUNK_SLOT_COUNT * SLOT_BYTES];
    chunks[getChunkIndex(endSlot)] = lastChunk;
    memoryBytes += lastChunk.length;
  }

  private void storeSendSecond(int slot, int second) {
    int[] seconds = sendSeconds[getChunkIndex(slot)];
    if (seconds == null) {
      seconds = new int[CHUNK_SLOT_COUNT];
      sendSeconds[getChunkIndex(slot)] = seconds;
      memoryBytes += (long) CHUNK_SLOT_COUNT * Integer.BYTES;
    }
    seconds[getSlotInChunk(slot)] = second;
  }

  private byte[] getChunk(int slot) {
    return Objects.requireNonNull(chunks[getChunkIndex(slot)]);
  }

  private int getChunkIndex(int slot) {
    return (slot >>> CHUNK_BITS) & (chunks.length - 1);
  }

  private static int getChunkStart(int slot) {
    return slot & -CHUNK_SLOT_COUNT;
  }

  private static int getSlotInChunk(int slot) {
    return slot & (CHUNK_SLOT_COUNT - 1);
  }

  private static int getPosition(int slot) {
    return getSlotInChunk(slot) * SLOT_BYTES;
  }
}
