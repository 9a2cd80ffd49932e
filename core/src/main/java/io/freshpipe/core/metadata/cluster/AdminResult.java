package io.freshpipe.core.metadata.cluster;

import io.freshpipe.protocol.CodedEnum;
import java.util.List;

/**
 * The answer to an {@link AdminCommand}.
 *
 * @param changes one line for each change that an apply made
 * @param views the view versions that an applied file names, whether new or not
 */
public record AdminResult(
    Status status, String message, List<String> changes, List<ViewVersion> views) {
  /** The message of an {@code UNAVAILABLE} command that succeeds if it is repeated. */
  public static final String CHECK_IN_PROGRESS_MESSAGE =
      "a pipeline file with many new expressions is still being checked; send the command again";

  /** The kind of answer. */
  public enum Status implements CodedEnum {
    OK(0),
    /** The command is invalid, or names something that does not exist. */
    BAD_REQUEST(1),
    /** The current state forbids the command. */
    CONFLICT(2),
    /** The metadata group did not answer in time. The command may still take effect. */
    UNAVAILABLE(3),
    /** An apply uses a name that its token may not. It needs feature level 5. */
    FORBIDDEN(4);

    private final int code;

    Status(int code) {
      this.code = code;
    }

    @Override
    public int getCode() {
      return code;
    }
  }

  /** Identifies a version of a view. */
  public record ViewVersion(String name, int version) {}

  public static AdminResult of(Status status, String message) {
    return new AdminResult(status, message, List.of(), List.of());
  }
}
