package io.freshpipe.server.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads whose work is needed, but comes in bursts that can wait a second: the optimizing
 * compiler, the collector's workers, sealing, repairs and guaranteed slices. With any share of
 * their own, they take a whole CPU from the event loop and the network. So they run at {@link
 * ThreadPriority#IDLE} until that starves them, if the process may restore their share. See
 * journal/capacity-for-decisions.md.
 */
public final class BackgroundThreads {
  /** A thread gets its share back once it has waited this long without sleeping. */
  static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** It then keeps its share for this time, and until it sleeps. So does a new thread. */
  static final long SHARE_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundThreads.class);
  private static final Path TASKS = Path.of("/proc/self/task");

  // Indexes in a thread's stat file, after its name.
  private static final int STATE_FIELD = 0;
  private static final int USER_TICKS_FIELD = 11;
  private static final int SYSTEM_TICKS_FIELD = 12;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final List<Entry> entries = new CopyOnWriteArrayList<>();
  private final boolean canLeaveIdle = ThreadPriority.canLeaveIdle();

  private static final class Entry {
    final long threadId;
    final String name;
    long sampledNanos = System.nanoTime();
    long shareEndNanos = sampledNanos + SHARE_NANOS;
    long sampledCpuNanos;
    long waitedNanos;
    boolean isIdle;

    Entry(long threadId, String name) {
      this.threadId = threadId;
      this.name = name;
    }

    void updatePriority(long nowNanos) throws IOException {
      String stat =
          Files.readString(TASKS.resolve(threadId + "/stat"), StandardCharsets.ISO_8859_1);
      String[] fields =
          stat.substring(stat.lastIndexOf(") ") + 2).split(" ", SYSTEM_TICKS_FIELD + 2);
      boolean isAsleep = fields[STATE_FIELD].equals("S");
      long cpuNanos =
          TICK_NANOS
              * (Long.parseLong(fields[USER_TICKS_FIELD])
                  + Long.parseLong(fields[SYSTEM_TICKS_FIELD]));
      waitedNanos =
          isAsleep ? 0 : waitedNanos + nowNanos - sampledNanos - (cpuNanos - sampledCpuNanos);
      sampledNanos = nowNanos;
      sampledCpuNanos = cpuNanos;
      if (isIdle && waitedNanos >= MAX_WAIT_NANOS) {
        isIdle = false;
        shareEndNanos = nowNanos + SHARE_NANOS;
        // The thread's nice value has stayed.
        ThreadPriority.BATCH.applyToThread(threadId, name);
      } else if (!isIdle && isAsleep && nowNanos >= shareEndNanos) {
        isIdle = true;
        ThreadPriority.IDLE.applyToThread(threadId, name);
      }
    }
  }

  /**
   * Adds the JVM's own threads, which have no {@link Thread} object, at {@link ThreadPriority#LOW}.
   * The compiler is busy for a minute after a start (journal/restart-time.md).
   */
  public void addJvmThreads() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(TASKS)) {
      for (Path thread : threads) {
        try {
          String name = Files.readString(thread.resolve("comm")).strip();
          if (name.startsWith("C2 Compiler") || name.startsWith("ZWorker")) {
            addThread(thread, name, ThreadPriority.LOW);
          }
        } catch (IOException exception) {
          LOGGER.debug("Thread {} has ended", thread, exception);
        }
      }
    }
  }

  /** Adds the calling thread, at {@link ThreadPriority#BATCH}. */
  void addCurrentThread() {
    try {
      addThread(
          Files.readSymbolicLink(Path.of("/proc/thread-self")),
          Thread.currentThread().getName(),
          ThreadPriority.BATCH);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read /proc/thread-self", exception);
    }
  }

  /** Samples each thread. One thread must call this several times in {@link #MAX_WAIT_NANOS}. */
  public void updatePriorities(long nowNanos) {
    for (Entry entry : entries) {
      try {
        entry.updatePriority(nowNanos);
      } catch (IOException exception) {
        LOGGER.debug("Cannot sample thread {}", entry.name, exception);
      }
    }
  }

  private void addThread(Path directory, String name, ThreadPriority priority) {
    long threadId = Long.parseLong(directory.getFileName().toString());
    priority.applyToThread(threadId, name);
    if (canLeaveIdle) {
      entries.add(new Entry(threadId, name));
    }
  }
}
