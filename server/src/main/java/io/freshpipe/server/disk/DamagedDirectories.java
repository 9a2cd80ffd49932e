package io.freshpipe.server.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renames a corrupt directory to {@code NAME.damaged-ID}, so that a new one can have its name. */
final class DamagedDirectories {
  /** EUCLEAN, EBADMSG and ELOOP. The JDK exposes no error number. */
  static final Pattern CORRUPTION_REASON =
      Pattern.compile("Structure needs cleaning|Bad message|Too many levels of symbolic links");

  private static final Logger LOGGER = LoggerFactory.getLogger(DamagedDirectories.class);
  private static final String INFIX = ".damaged-";

  private DamagedDirectories() {}

  static boolean isCorruption(FileSystemException failure) {
    return CORRUPTION_REASON.matcher(String.valueOf(failure.getReason())).lookingAt();
  }

  static boolean isRenamed(Path path) {
    return String.valueOf(path.getFileName()).contains(INFIX);
  }

  static void renameDirectory(Path directory, FileSystemException failure) throws IOException {
    Path target = directory.resolveSibling(directory.getFileName() + INFIX + UUID.randomUUID());
    Files.move(directory, target, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncPath(Objects.requireNonNull(directory.getParent()));
    LOGGER.warn(
        "Renamed a damaged directory to {}; peers will restore its files: {}",
        target,
        failure.toString());
  }
}
