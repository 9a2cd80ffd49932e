package io.freshpipe.core.base.runtime;

import java.io.IOException;

/** An existing file cannot be opened because of its own state, not the process's resources. */
public final class UnreadableFileException extends IOException {
  private static final long serialVersionUID = 1;

  public UnreadableFileException(IOException cause) {
    super(cause.toString(), cause);
  }
}
