package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.UnreadableFileException;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataCodec;
import io.freshpipe.core.metadata.cluster.MetadataVersion1Reader;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.MetadataVersions;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's copy of the metadata on disk: a CRC-32C as an int64, then the length-prefixed encoded
 * metadata. It is rewritten in the background, so it may be older than what the node has acted on.
 */
final class MetadataCache {
  static final String DIRECTORY = "control";
  static final String FILE_NAME = "control/metadata";

  private static final Logger LOG = LoggerFactory.getLogger(MetadataCache.class);

  private static final int MAX_FILE_BYTES = 256 << 20;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final FileStore files;
  private final TaskExecutor executor;
  private long storedVersion;
  private long markedVersion;
  private boolean isWriting;
  private long retryNanos;

  MetadataCache(FileStore files, TaskExecutor executor) {
    this.files = files;
    this.executor = executor;
  }

  /**
   * Reads the restore epoch of the node's data, blocking. Returns {@code UNKNOWN_EPOCH} if it has
   * no marker.
   */
  int loadRestoreEpoch() {
    try {
      markedVersion = VersionMarker.readVersion(files);
    } catch (IOException e) {
      throw createAccessFailure(e);
    }
    return markedVersion == 0
        ? PeerIdentity.UNKNOWN_EPOCH
        : MetadataVersions.getRestoreEpoch(markedVersion);
  }

  /**
   * Reads the file, blocking. Returns null if it is absent or damaged.
   *
   * @throws IllegalStateException if it is inaccessible, since it may hold the only mark of a
   *     restore
   */
  @Nullable ClusterMetadata loadMetadata() {
    try {
      if (files.listFiles(DIRECTORY).stream().noneMatch(file -> file.name().equals(FILE_NAME))) {
        return null;
      }
      ClusterMetadata metadata = readFile(files);
      storedVersion = metadata.version();
      return metadata;
    } catch (UnreadableFileException | MalformedDataException e) {
      LOG.warn("Cannot read {}; the metadata will come from peers: {}", FILE_NAME, e.toString());
      return null;
    } catch (IOException inaccessible) {
      throw createAccessFailure(inaccessible);
    }
  }

  /** Returns the version that a restart would at least load, or 0 if none is stored. */
  long getStoredVersion() {
    return storedVersion;
  }

  /** Starts to write {@code metadata}, unless it is stored or a write is in progress. */
  void storeInBackground(ClusterMetadata metadata, long nowNanos) {
    if (isWriting
        || metadata.version() <= Math.min(storedVersion, markedVersion)
        || nowNanos < retryNanos) {
      return;
    }
    isWriting = true;
    executor.<Long>submitTask(
        WorkClass.RECOVERY,
        ClusterMetadata.METADATA_GROUP,
        () -> {
          writeFile(files, metadata);
          return metadata.version();
        },
        version -> {
          isWriting = false;
          storedVersion = version;
          markedVersion = version;
        },
        failure -> {
          isWriting = false;
          retryNanos = nowNanos + RETRY_DELAY_NANOS;
          LOG.warn("Cannot write {}; retrying: {}", FILE_NAME, failure.toString());
        });
  }

  static void writeFile(FileStore files, ClusterMetadata metadata) throws IOException {
    byte[] encoded = MetadataCodec.encodeMetadata(metadata);
    ByteWriter output = new ByteWriter();
    output.writeLong(computeChecksum(encoded));
    output.writeBytes(encoded);
    try (FileStore.Writer writer = files.createReplacementFile(FILE_NAME)) {
      writer.write(output.getArray(), 0, output.getSize());
      writer.publish();
    }
    VersionMarker.writeVersion(files, metadata.version());
  }

  static ClusterMetadata readFile(FileStore files) throws IOException {
    byte[] encoded = readEncoding(files);
    try {
      return MetadataCodec.decodeMetadata(encoded);
    } catch (MalformedDataException e) {
      // The checksum is right, so this is no damage. The node's other files may be as new.
      throw new IllegalStateException(
          FILE_NAME + " is from a later release (" + e.getMessage() + "); upgrade the node", e);
    }
  }

  /** Returns whether release 0.1.0 wrote the file, blocking. */
  static boolean hasFirstFormat(FileStore files) throws IOException {
    return readEncoding(files)[0] == MetadataVersion1Reader.FORMAT_VERSION;
  }

  private static byte[] readEncoding(FileStore files) throws IOException {
    try (FileStore.Reader reader = files.openFile(FILE_NAME)) {
      if (reader.getSizeBytes() > MAX_FILE_BYTES) {
        throw new MalformedDataException(
            "size " + reader.getSizeBytes() + " exceeds " + MAX_FILE_BYTES + " bytes");
      }
      byte[] contents = new byte[(int) reader.getSizeBytes()];
      try {
        reader.readFully(0, contents, 0, contents.length);
      } catch (IOException e) {
        // Permissions and descriptors matter only to the opening.
        throw new UnreadableFileException(e);
      }
      ByteReader input = new ByteReader(contents);
      long expectedChecksum = input.readLong();
      byte[] encoded = input.readBytes();
      // A zeroed file has the length 0, whose checksum is 0 too.
      if (encoded.length == 0 || computeChecksum(encoded) != expectedChecksum) {
        throw new MalformedDataException("checksum mismatch");
      }
      return encoded;
    }
  }

  private static IllegalStateException createAccessFailure(IOException cause) {
    return new IllegalStateException(
        "cannot read " + FILE_NAME + " (" + cause + "); make data_dir readable for the node's user",
        cause);
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
