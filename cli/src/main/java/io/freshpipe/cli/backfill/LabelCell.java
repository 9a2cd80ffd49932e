package io.freshpipe.cli.backfill;

/** A value of a text file or a partition directory, as it was written. */
public record LabelCell(Form form, String text) {
  /** What the file says about a value's type. */
  public enum Form {
    /** A CSV cell or a directory's value, which may be a number or a boolean. */
    UNTYPED,
    STRING,
    /** The JSON text of a number, a boolean, an array or an object. */
    JSON
  }
}
