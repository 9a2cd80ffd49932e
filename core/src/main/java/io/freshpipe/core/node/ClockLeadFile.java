package io.freshpipe.core.node;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.TaskExecutor;
import io.freshpipe.core.runtime.WorkClass;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ProducerSequence;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the clock leads of a {@link SequenceTable} across restarts, since a producer with a backlog
 * does not show its lead again. The file has a CRC-32C as an int64, then the length-prefixed body:
 * a version byte, and the producer id, epoch, topic partition and position of each sequence.
 */
final class ClockLeadFile {
  static final String FILE_NAME = "kafka/clock-leads";

  private static final Logger LOG = LoggerFactory.getLogger(ClockLeadFile.class);

  private static final String DIRECTORY = "kafka";
  private static final int FORMAT_VERSION = 2;
  private static final int MAX_FILE_BYTES = 4 << 20;
  private static final long MIN_WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SequenceTable table;
  private final FileStore files;
  private final TaskExecutor executor;
  private long storedChangeCount;
  private long nextWriteNanos = Long.MIN_VALUE;
  private boolean isWriting;
  private boolean hasLastWriteFailed;

  ClockLeadFile(SequenceTable table, FileStore files, TaskExecutor executor) {
    this.table = table;
    this.files = files;
    this.executor = executor;
  }

  /** Adds the stored leads to the table, blocking. Two other nodes have those of a damaged file. */
  void loadLeads() {
    try {
      if (files.listFiles(DIRECTORY).stream().anyMatch(file -> file.name().equals(FILE_NAME))) {
        ByteReader body = readBody();
        while (body.hasRemaining()) {
          table.advanceSequence(
              new ProducerSequence(
                  body.readLong(), body.readVarInt(), /* streamId= */ 0, body.readVarInt()),
              body.readVarInt());
        }
      }
    } catch (IOException | MalformedDataException e) {
      LOG.warn("Cannot read {}; the node starts without its leads: {}", FILE_NAME, e.toString());
    }
    storedChangeCount = table.getClockLeadChangeCount();
  }

  /** Starts to rewrite the file if a lead has changed. A failed write is repeated. */
  void storeChangedLeads(long nowNanos) {
    long changeCount = table.getClockLeadChangeCount();
    if (changeCount == storedChangeCount || isWriting || nowNanos < nextWriteNanos) {
      return;
    }
    isWriting = true;
    nextWriteNanos = nowNanos + MIN_WRITE_INTERVAL_NANOS;
    Map<ProducerSequence, Integer> leads = table.listClockLeads();
    executor.<Long>submitTask(
        WorkClass.RECOVERY,
        ClusterMetadata.METADATA_GROUP,
        () -> {
          writeFile(leads);
          return changeCount;
        },
        writtenChangeCount -> {
          isWriting = false;
          hasLastWriteFailed = false;
          storedChangeCount = writtenChangeCount;
        },
        failure -> {
          isWriting = false;
          if (!hasLastWriteFailed) {
            LOG.warn("Cannot write {}; retrying: {}", FILE_NAME, failure.toString());
          }
          hasLastWriteFailed = true;
        });
  }

  private void writeFile(Map<ProducerSequence, Integer> leads) throws IOException {
    ByteWriter body = new ByteWriter();
    body.writeByte(FORMAT_VERSION);
    leads.forEach(
        (sequence, position) -> {
          body.writeLong(sequence.producerId());
          body.writeVarLong(sequence.epoch());
          body.writeVarLong(sequence.topicPartition());
          body.writeVarLong(position);
        });
    byte[] encoded = body.toByteArray();
    ByteWriter output = new ByteWriter();
    output.writeLong(computeChecksum(encoded));
    output.writeBytes(encoded);
    try (FileStore.Writer writer = files.createReplacementFile(FILE_NAME)) {
      writer.write(output.getArray(), 0, output.getSize());
      writer.publish();
    }
  }

  /** Returns a reader that is positioned after the version byte. */
  private ByteReader readBody() throws IOException {
    try (FileStore.Reader reader = files.openFile(FILE_NAME)) {
      byte[] contents = new byte[(int) Math.min(reader.getSizeBytes(), MAX_FILE_BYTES)];
      reader.readFully(0, contents, 0, contents.length);
      ByteReader input = new ByteReader(contents);
      long expectedChecksum = input.readLong();
      byte[] encoded = input.readBytes();
      if (computeChecksum(encoded) != expectedChecksum) {
        throw new MalformedDataException("checksum mismatch");
      }
      ByteReader body = new ByteReader(encoded);
      int version = body.readByte();
      if (version != FORMAT_VERSION) {
        throw new MalformedDataException("version is " + version + ", expected " + FORMAT_VERSION);
      }
      return body;
    }
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
