package io.freshpipe.cli.backfill;

import io.freshpipe.cli.error.CommandException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/** The bytes of an input file. Those of a pipe can be read once, unless they are copied first. */
final class FileContent implements Closeable {
  /** More than opening a text file reads, at 4 bytes for each character. */
  private static final int MAX_PREFIX_BYTES = 8 * RowSources.PREFIX_LENGTH;

  private final Path path;
  private @Nullable InputStream pipe;
  private @Nullable Path copy;

  FileContent(Path path) {
    this.path = path;
  }

  Path getPath() {
    return path;
  }

  boolean isRepeatable() {
    return copy != null || Files.isRegularFile(path);
  }

  /** Opens the content at its start. Earlier readers of a pipe must have read only a prefix. */
  InputStream openStream() throws IOException {
    if (isRepeatable()) {
      return Files.newInputStream(copy == null ? path : copy);
    }
    if (pipe == null) {
      pipe = new BufferedInputStream(new FileInputStream(path.toFile()));
      pipe.mark(MAX_PREFIX_BYTES);
    }
    pipe.reset();
    return CloseShieldInputStream.wrap(pipe);
  }

  /** Copies a pipe to a temporary file. */
  void makeRepeatable() throws IOException {
    if (isRepeatable()) {
      return;
    }
    Path target = Files.createTempFile("freshpipe-backfill-", null);
    target.toFile().deleteOnExit();
    try (InputStream input = openStream();
        OutputStream output = Files.newOutputStream(target)) {
      input.transferTo(output);
    } catch (IOException e) {
      throw new CommandException(
          "%s: copying the pipe to %s failed, so no row of it was read: %s; an uncompressed pipe with --decimal-mark needs no copy"
              .formatted(path, target, e.getMessage()));
    }
    copy = target;
  }

  @Override
  public void close() throws IOException {
    if (pipe != null) {
      pipe.close();
    }
    if (copy != null) {
      Files.deleteIfExists(copy);
    }
  }
}
