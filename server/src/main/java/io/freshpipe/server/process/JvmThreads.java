package io.freshpipe.server.process;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JVM's own threads, which have no {@link Thread} object. */
public final class JvmThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(JvmThreads.class);

  private JvmThreads() {}

  /**
   * Lets the event loop run ahead of the optimizing compiler, which is busy for a minute after a
   * start, and of the collector's workers. See journal/restart-time.md and decision-chain.md.
   */
  public static void lowerBackgroundPriority() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          String name = Files.readString(thread.resolve("comm")).strip();
          if (name.startsWith("C2 Compiler") || name.startsWith("ZWorker")) {
            ThreadPriority.LOW.applyToThread(Long.parseLong(thread.getFileName().toString()), name);
          }
        } catch (IOException exception) {
          LOGGER.debug("Thread {} has ended", thread, exception);
        }
      }
    }
  }
}
