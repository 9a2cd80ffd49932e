package io.freshpipe.server.disk;

import io.freshpipe.core.base.runtime.WalDevice;
import io.freshpipe.server.process.FatalErrors;
import io.freshpipe.server.process.StallMonitor;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link WalDevice} with group commit: one thread writes all queued batches and syncs once. The
 * caller bounds the queue, by counting the bytes that are not yet durable.
 */
public final class DiskWal implements WalDevice, Closeable {
  private static final int DEFAULT_FILE_BYTES = 4 << 20;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final PendingBatch END_OF_QUEUE = new PendingBatch(new byte[0], () -> {});

  private final WalFormat format;
  private final WalDirectory directory;
  private final WalWriter.ChannelWriter channelWriter;
  private final Executor eventLoop;
  private final Consumer<Throwable> onFailure;
  private final BlockingQueue<PendingBatch> queue = new LinkedBlockingQueue<>();
  private @Nullable Pipeline pipeline;
  private long appendPosition;

  @SuppressWarnings("ArrayRecordComponent") // The buffer is handed over, not compared.
  private record PendingBatch(byte[] bytes, Runnable onDurable) {}

  private record Pipeline(WalFileSupplier supplier, Thread supplierThread, Thread writerThread) {}

  /**
   * Opens a directory. {@code onFailure} receives a failed write or fsync, and must stop the node.
   */
  public DiskWal(Path directory, Executor eventLoop, Consumer<Throwable> onFailure)
      throws IOException {
    this(directory, DEFAULT_FILE_BYTES, eventLoop, onFailure);
  }

  DiskWal(Path directory, int fileBytes, Executor eventLoop, Consumer<Throwable> onFailure)
      throws IOException {
    this(directory, fileBytes, FileOperations::writeFully, eventLoop, onFailure);
  }

  DiskWal(
      Path directory,
      int fileBytes,
      WalWriter.ChannelWriter channelWriter,
      Executor eventLoop,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.channelWriter = channelWriter;
    this.format = new WalFormat(fileBytes);
    this.directory = new WalDirectory(directory, format);
    this.eventLoop = eventLoop;
    this.onFailure = onFailure;
  }

  @Override
  public void recoverBatches(BatchConsumer consumer) throws IOException {
    if (pipeline != null) {
      throw new IllegalStateException("recoverBatches was already called");
    }
    WalRecovery.Result recovered =
        new WalRecovery(directory, format, consumer, PageCache::evictFile).recoverBatches();
    appendPosition = recovered.endPosition();
    WalFileSupplier supplier = new WalFileSupplier(directory, format, recovered);
    WalWriter writer = new WalWriter(directory, format, supplier, appendPosition, channelWriter);
    pipeline =
        new Pipeline(
            supplier,
            FatalErrors.startThread("wal-files", onFailure, () -> runSupplier(supplier)),
            FatalErrors.startThread("wal-writer", onFailure, () -> runWriter(writer)));
  }

  @Override
  public long appendBatch(byte[] batch, Runnable onDurable) {
    requirePipeline();
    long fileNumber = format.getFileNumber(appendPosition);
    appendPosition = format.skipBatch(appendPosition, batch.length);
    queue.add(new PendingBatch(batch, onDurable));
    return fileNumber;
  }

  @Override
  public void releaseFilesBefore(long fileNumber) {
    requirePipeline().supplier().releaseFilesBefore(fileNumber);
  }

  @Override
  public int stopRecycling() {
    return requirePipeline().supplier().stopRecycling(format.getFileNumber(appendPosition))
        * format.fileBytes();
  }

  @Override
  public boolean isLowOnSpace() {
    return requirePipeline().supplier().hasPreparationFailed();
  }

  /**
   * Makes the queued batches durable, and stops the threads.
   *
   * @throws IOException if the batches did not become durable in time
   */
  @Override
  public void close() throws IOException {
    if (pipeline == null) {
      return;
    }
    queue.add(END_OF_QUEUE);
    try {
      boolean drained = pipeline.writerThread().join(CLOSE_TIMEOUT);
      pipeline.supplier().requestStop();
      if (!pipeline.supplierThread().join(CLOSE_TIMEOUT) || !drained) {
        throw new IOException(
            "the WAL did not finish writing within " + CLOSE_TIMEOUT.toSeconds() + " s");
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while closing the WAL");
    }
  }

  private Pipeline requirePipeline() {
    return Objects.requireNonNull(pipeline, "recoverBatches must be called first");
  }

  private void runSupplier(WalFileSupplier supplier) {
    try {
      supplier.supplyFiles();
    } catch (IOException | InterruptedException exception) {
      onFailure.accept(exception);
    }
  }

  @SuppressWarnings("ReferenceEquality") // END_OF_QUEUE is a sentinel.
  private void runWriter(WalWriter writer) {
    try (writer;
        StallMonitor monitor = new StallMonitor("wal")) {
      boolean running = true;
      List<PendingBatch> group = new ArrayList<>();
      while (running) {
        group.add(queue.take());
        monitor.beginStep();
        queue.drainTo(group);
        running = !group.removeIf(batch -> batch == END_OF_QUEUE);
        for (PendingBatch batch : group) {
          writer.writeBatch(batch.bytes());
        }
        writer.syncBatches();
        monitor.endStep();
        List<Runnable> callbacks = group.stream().map(PendingBatch::onDurable).toList();
        group.clear();
        eventLoop.execute(() -> callbacks.forEach(Runnable::run));
      }
    } catch (IOException | InterruptedException exception) {
      onFailure.accept(exception);
    }
  }
}
