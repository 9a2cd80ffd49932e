package io.freshpipe.core.storage.objects;

import com.github.luben.zstd.Zstd;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.List;

/**
 * An object with the newest committed batches of the partitions that one shard leads. It is the
 * length of the index, the index, and one compressed chunk for each entry that has records.
 */
public final class LogTail {
  private static final int FIRST_READ_BYTES = 4096;
  private static final int COMPRESSION_LEVEL = 1;

  /**
   * One partition's part of a new tail.
   *
   * @param completeTime every event that the partition acknowledged before this cluster time is at
   *     or below {@code throughOffset}; 0 if that is unknown
   */
  public record Input(
      int partition,
      long afterOffset,
      long throughOffset,
      long completeTime,
      List<RecordBatch> batches) {}

  /** An {@link Input} in the index, with the position of its batches. */
  public record Chunk(
      ObjectKey key,
      int partition,
      long afterOffset,
      long throughOffset,
      long completeTime,
      long position,
      int length) {
    public List<RecordBatch> readBatches(ObjectStore store) throws IOException {
      ByteReader contents =
          Envelope.decodeContents(
              key.format(), new ByteReader(store.readRange(key.format(), position, length)));
      int rawLength = contents.readVarInt();
      ByteReader batches = new ByteReader(Zstd.decompress(contents.readBytes(), rawLength));
      return batches.readList(() -> RecordBatch.decode(batches.readBytes()));
    }
  }

  private LogTail() {}

  public static byte[] encodeTail(List<Input> inputs) {
    ByteWriter chunks = new ByteWriter();
    byte[] index =
        Envelope.encodeContents(
            writer -> writer.writeList(inputs, input -> writeChunk(input, writer, chunks)));
    ByteWriter tail = new ByteWriter(Long.BYTES + index.length + chunks.getSize());
    tail.writeLong(index.length);
    tail.writeRaw(index, 0, index.length);
    tail.writeRaw(chunks.getArray(), 0, chunks.getSize());
    return tail.toByteArray();
  }

  public static List<Chunk> readIndex(ObjectStore store, ObjectKey key) throws IOException {
    byte[] start = store.readRange(key.format(), 0, FIRST_READ_BYTES);
    long indexEnd = Long.BYTES + new ByteReader(start).readLong();
    if (indexEnd > start.length) {
      start = store.readRange(key.format(), 0, Math.clamp(indexEnd, 0, Integer.MAX_VALUE));
    }
    ByteReader index =
        Envelope.decodeContents(
            key.format(), new ByteReader(start, Long.BYTES, start.length - Long.BYTES));
    return index.readList(
        () ->
            new Chunk(
                key,
                index.readVarInt(),
                index.readVarLong(),
                index.readVarLong(),
                index.readVarLong(),
                indexEnd + index.readVarLong(),
                index.readVarInt()));
  }

  private static void writeChunk(Input input, ByteWriter index, ByteWriter chunks) {
    int position = chunks.getSize();
    if (input.throughOffset() > input.afterOffset()) {
      ByteWriter batches = new ByteWriter();
      batches.writeList(input.batches(), batch -> batches.writeBytes(batch.payload()));
      byte[] chunk =
          Envelope.encodeContents(
              writer -> {
                writer.writeVarLong(batches.getSize());
                writer.writeBytes(Zstd.compress(batches.toByteArray(), COMPRESSION_LEVEL));
              });
      chunks.writeRaw(chunk, 0, chunk.length);
    }
    index.writeVarLong(input.partition());
    index.writeVarLong(input.afterOffset());
    index.writeVarLong(input.throughOffset());
    index.writeVarLong(input.completeTime());
    index.writeVarLong(position);
    index.writeVarLong(chunks.getSize() - position);
  }
}
