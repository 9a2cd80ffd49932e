package io.freshpipe.core.compute.pipeline;

/** A pipeline file is invalid. The message has one line for each error. */
public final class PipelineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  PipelineException(String message) {
    super(message);
  }
}
