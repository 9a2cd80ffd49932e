package io.freshpipe.cli.backfill;

/** Rejects one row. The rest of its file is still imported. */
final class InvalidRowException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 80;

  InvalidRowException(String message) {
    super(message, null, false, false);
  }

  /** Creates a message that names the field, its value, and the problem with its fix. */
  InvalidRowException(String field, String value, String problem) {
    this(
        "field '"
            + field
            + "' is '"
            + (value.length() <= MAX_QUOTED_LENGTH
                ? value
                : value.substring(0, MAX_QUOTED_LENGTH) + "...")
            + "', "
            + problem);
  }
}
