package io.freshpipe.core.pipeline;

import io.freshpipe.protocol.catalog.Catalog;

/** Applies a pipeline file to a catalog. Pure and deterministic. */
@SuppressWarnings("DoNotCallSuggester")
public final class PipelineCompiler {
  private PipelineCompiler() {}

  /** Returns the catalog with the file's additions, or throws {@link PipelineException}. */
  public static ApplyResult apply(Catalog current, String yaml, long maxReplayRate) {
    throw new PipelineException("pipeline files are not implemented");
  }
}
