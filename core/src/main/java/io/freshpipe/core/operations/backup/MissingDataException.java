package io.freshpipe.core.operations.backup;

import java.io.IOException;

/** The object store has answered, and lacks an intact copy of data that a backup needs. */
final class MissingDataException extends IOException {
  private static final long serialVersionUID = 1;

  MissingDataException(String message) {
    super(message);
  }
}
