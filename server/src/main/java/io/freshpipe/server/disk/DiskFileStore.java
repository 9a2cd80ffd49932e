package io.freshpipe.server.disk;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.UnreadableFileException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A {@link FileStore} on a local file system, which keeps its files out of the page cache. */
public final class DiskFileStore implements FileStore {
  private static final int CHUNK_BYTES = FileOperations.SYNC_INTERVAL_BYTES;
  private static final int MIN_DIRECT_WRITE_BYTES = 128 << 10;
  private static final long READ_EVICTION_INTERVAL_BYTES = 8 << 20;

  private static final int MAX_NAME_LENGTH = 1024;
  private static final Pattern NAME_COMPONENT = Pattern.compile("(?!\\.\\.?$)[\\w.@=+,-]+");

  // Corruption and EIO, which can be transient, and affect all replicas at once.
  private static final Pattern DAMAGED_INODE_REASON =
      Pattern.compile("Input/output error|" + DamagedDirectories.CORRUPTION_REASON.pattern());

  private static final Pattern REPLICATED_DIRECTORY =
      Pattern.compile("partitions(/\\d+)?|(.*/)?(history|bases|checkpoints)");

  private final DataDirectory dataDirectory;
  private final Path root;
  private final Path temporaryDirectory;
  private final long reserveBytes;
  private final java.nio.file.FileStore volume;
  private final DirectIo directIo;

  private final AtomicLong nextTemporaryId = new AtomicLong();
  private final AtomicInteger directoryCreationCount = new AtomicInteger();
  private volatile long usableBytes;

  /**
   * Opens the store, and deletes the unpublished files of an earlier process.
   *
   * @param reserveBytes free space that writers leave to the WAL
   */
  public DiskFileStore(DataDirectory directory, long reserveBytes) throws IOException {

    this.dataDirectory = directory;
    this.root = directory.getFilesDirectory();
    this.temporaryDirectory = directory.getTemporaryDirectory();
    this.reserveBytes = reserveBytes;
    FileOperations.createDirectoriesDurably(root);
    FileOperations.createDirectoriesDurably(temporaryDirectory);
    for (Path file : FileOperations.listDirectory(temporaryDirectory)) {
      FileOperations.deleteRecursively(file);
    }
    this.volume = Files.getFileStore(root);
    this.directIo = DirectIo.probeDirectory(temporaryDirectory);
    sampleFreeBytes();
  }

  /** Measures the free space above the reserve, for {@link #getFreeBytes}, and returns it. */
  public long sampleFreeBytes() throws IOException {
    usableBytes = volume.getUsableSpace();
    return getFreeBytes();
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, usableBytes - reserveBytes);
  }

  /** A quarter of the reserve stays with the WAL, unless the replacement is a single chunk. */
  @Override
  public long getReplacementBytes() {
    return Math.max(0, usableBytes - reserveBytes / 4);
  }

  @Override
  public Writer createReplacementFile(String name) throws IOException {
    return new DiskWriter(resolveName(name), /* isReplacement= */ true);
  }

  @Override
  public List<FileInfo> listFiles(String directory) throws IOException {

    List<Path> entries;
    try {
      entries = listEntries(directory.isEmpty() ? root : resolveName(directory));
    } catch (NoSuchFileException absent) {
      return List.of();
    }
    List<FileInfo> files = new ArrayList<>();
    for (Path entry : entries) {
      try {
        BasicFileAttributes attributes = Files.readAttributes(entry, BasicFileAttributes.class);
        if (attributes.isRegularFile()) {
          files.add(new FileInfo(root.relativize(entry).toString(), attributes.size()));
        }
      } catch (NoSuchFileException _) {
        // Another thread deleted the file after the listing.
      } catch (IOException _) {
        files.add(new FileInfo(root.relativize(entry).toString(), 0));
      }
    }
    files.sort(Comparator.comparing(FileInfo::name));
    return files;
  }

  @Override
  public List<String> listDamagedDirectories(String directory) throws IOException {
    List<String> names = new ArrayList<>();
    for (Path path = resolveName(directory);
        path.startsWith(root);
        path = Objects.requireNonNull(path.getParent())) {
      try {
        listEntries(path).stream()
            .filter(DamagedDirectories::isRenamed)
            .forEach(entry -> names.add(root.relativize(entry).toString()));
      } catch (NoSuchFileException _) {
        // The directory itself may have been renamed.
      }
    }
    return names;
  }

  @Override
  public void deleteDamagedNodeDirectories() throws IOException {
    dataDirectory.deleteDamagedDirectories();
  }

  private List<Path> listEntries(Path directory) throws IOException {
    try {
      return FileOperations.listDirectory(directory);
    } catch (FileSystemException failure) {
      if (!isReplaceable(directory, failure)) {
        throw failure;
      }
      return listOrQuarantine(directory);
    }
  }

  /** Lists the directory again, since another thread may have replaced it by now. */
  private synchronized List<Path> listOrQuarantine(Path directory) throws IOException {
    try {
      Path parent = Objects.requireNonNull(directory.getParent());
      if (parent.startsWith(root)) {
        // The failure may be that of an ancestor.
        var _ = listEntries(parent);
      }
      return FileOperations.listDirectory(directory);
    } catch (FileSystemException failure) {
      if (!isReplaceable(directory, failure)) {
        throw failure;
      }
      DamagedDirectories.renameDirectory(directory, failure);
      return List.of();
    }
  }

  private boolean isReplaceable(Path directory, FileSystemException failure) {
    return REPLICATED_DIRECTORY.matcher(root.relativize(directory).toString()).matches()
        && DamagedDirectories.isCorruption(failure);
  }

  @Override
  public Reader openFile(String name) throws IOException {
    try {
      return new DiskReader(resolveName(name));
    } catch (FileSystemException e) {
      throw classifyOpenFailure(e);
    }
  }

  @Override
  public Reader openFileForRandomReads(String name) throws IOException {
    try {
      return new RandomReader(openBulkReader(name));
    } catch (FileSystemException e) {
      throw classifyOpenFailure(e);
    }
  }

  private static IOException classifyOpenFailure(FileSystemException failure) {
    return DAMAGED_INODE_REASON.matcher(String.valueOf(failure.getReason())).lookingAt()
        ? new UnreadableFileException(failure)
        : failure;
  }

  /**
   * Opens a file on the disk for large reads. It stays readable even if it is deleted or replaced.
   */
  public BulkReader openBulkReader(String name) throws IOException {
    return new BulkReader(resolveName(name), directIo);
  }

  @Override
  public Writer createFile(String name) throws IOException {
    return new DiskWriter(resolveName(name), /* isReplacement= */ false);
  }

  @Override
  public void deletePath(String name) throws IOException {
    Path path = resolveName(name);

    if (!Files.notExists(path, LinkOption.NOFOLLOW_LINKS)) {
      FileOperations.deleteRecursively(path);
      FileOperations.syncPath(Objects.requireNonNull(path.getParent()));
    }
  }

  /**
   * While another writer creates a directory, its entry may not be durable, so this one syncs the
   * path too. A lock would make a seal wait for a descheduled writer of idle priority.
   */
  private void ensureDurableDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      directoryCreationCount.incrementAndGet();
      try {
        if (!Files.notExists(
            directory, LinkOption.NOFOLLOW_LINKS)) { // This renames it if it is corrupt.
          try {
            var _ = listEntries(directory);
          } catch (NoSuchFileException _) {
            // An ancestor was renamed.
          }
        }
        FileOperations.createDirectoriesDurably(directory);
      } finally {
        directoryCreationCount.decrementAndGet();
      }
    }
    for (Path path = directory; !path.equals(root) && directoryCreationCount.get() > 0; ) {
      path = Objects.requireNonNull(path.getParent());
      FileOperations.syncPath(path);
    }
  }

  /** Resolves a name. Peers supply names too, so none may lead out of the store. */
  private Path resolveName(String name) throws IOException {
    if (name.length() > MAX_NAME_LENGTH
        || name.startsWith("/")
        || name.isEmpty()
        || !Arrays.stream(name.split("/", 0)).allMatch(NAME_COMPONENT.asMatchPredicate())) {
      throw new IOException("'" + name + "' is not a relative name inside the file store");
    }
    return root.resolve(name);
  }

  private static final class DiskReader implements Reader {
    private final Path file;
    private final FileChannel channel;
    private final long sizeBytes;
    private long cachedBytes;
    private long cachedEnd;

    DiskReader(Path file) throws IOException {
      this.file = file;
      this.channel = FileChannel.open(file, StandardOpenOption.READ);
      this.sizeBytes = channel.size();
    }

    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public void readFully(long position, byte[] destination, int start, int length)
        throws IOException {
      int copiedBytes = 0;
      while (copiedBytes < length) {
        // The JDK keeps a native buffer of each thread's largest transfer, hence the chunks.
        ByteBuffer chunk =
            ByteBuffer.wrap(
                destination, start + copiedBytes, Math.min(CHUNK_BYTES, length - copiedBytes));
        int chunkBytes = position < 0 ? -1 : channel.read(chunk, position + copiedBytes);
        if (chunkBytes < 0) {
          throw new EOFException(
              "cannot read %d bytes at position %d of %s, which has %d"
                  .formatted(length, position, file, sizeBytes));
        }
        copiedBytes += chunkBytes;
      }
      cachedBytes += length;
      cachedEnd = Math.max(cachedEnd, position + length);
      if (cachedBytes >= READ_EVICTION_INTERVAL_BYTES) {
        // The kernel's readahead beyond cachedEnd stays.
        PageCache.evictRange(file, 0, cachedEnd);
        cachedBytes = 0;
        cachedEnd = 0;
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
      PageCache.evictFile(file);
    }
  }

  private final class DiskWriter implements Writer {
    private final Path file;
    private final Path temporaryFile;
    private final boolean isReplacement;
    private final FileChannel channel;
    private @Nullable FileChannel directChannel;
    private long sizeBytes;
    private boolean hasCachedPages;
    private boolean failed;

    DiskWriter(Path file, boolean isReplacement) throws IOException {
      this.isReplacement = isReplacement;
      this.file = file;
      this.temporaryFile =
          temporaryDirectory.resolve(Long.toString(nextTemporaryId.incrementAndGet()));
      this.channel =
          FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    @Override
    public void write(byte[] source, int start, int length) throws IOException {
      requireIntact();
      failed = true;
      for (int copiedBytes = 0; copiedBytes < length; ) {
        int unsyncedBytes = (int) (sizeBytes % CHUNK_BYTES);
        if (unsyncedBytes == 0 && !hasSpaceForChunk()) {
          throw new IOException(
              "cannot write "
                  + file
                  + ": free space is down to the disk_reserve of "
                  + reserveBytes
                  + " bytes");
        }
        int chunkBytes =
            writeChunk(
                source,
                start + copiedBytes,
                Math.min(CHUNK_BYTES - unsyncedBytes, length - copiedBytes));
        copiedBytes += chunkBytes;
        sizeBytes += chunkBytes;
        if (sizeBytes % CHUNK_BYTES == 0) {
          syncContents();
        }
      }
      failed = false;
    }

    @Override
    public void publish() throws IOException {
      requireIntact();
      failed = true;
      syncContents();
      closeChannels();
      Path directory = Objects.requireNonNull(file.getParent());
      ensureDurableDirectory(directory);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);

      FileOperations.syncPath(directory);
    }

    @Override
    public void close() throws IOException {
      closeChannels();
      Files.deleteIfExists(temporaryFile);
    }

    private boolean hasSpaceForChunk() throws IOException {
      return sampleFreeBytes() >= CHUNK_BYTES
          || (isReplacement && (sizeBytes == 0 || getReplacementBytes() >= CHUNK_BYTES));
    }

    /** Writes a prefix and returns its length. Large runs of whole blocks bypass the page cache. */
    private int writeChunk(byte[] source, int start, int length) throws IOException {
      if (!directIo.isSupported()
          || length < MIN_DIRECT_WRITE_BYTES
          || sizeBytes % directIo.blockBytes() != 0) {
        hasCachedPages = true;
        FileOperations.writeFully(channel, ByteBuffer.wrap(source, start, length), sizeBytes);
        return length;
      }
      if (directChannel == null) {
        directChannel = directIo.openChannel(temporaryFile, /* isWriting= */ true);
      }
      int alignedLength = length - length % directIo.blockBytes();
      directIo.writeBlocks(directChannel, sizeBytes, source, start, alignedLength);
      return alignedLength;
    }

    private void closeChannels() throws IOException {
      try (FileChannel _ = directChannel) {
        channel.close();
      }
    }

    /** A repeated fsync can succeed although the first lost the data, so a failure is final. */
    private void requireIntact() throws IOException {
      if (failed) {
        throw new IOException("the writer of " + file + " has failed or is already published");
      }
    }

    private void syncContents() throws IOException {
      channel.force(false);
      if (hasCachedPages) {
        hasCachedPages = false;
        PageCache.evictFile(temporaryFile);
      }
    }
  }
}
