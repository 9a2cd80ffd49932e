package io.freshpipe.core.base.admission;

/**
 * How replay and backfill are admitted. Only {@link #SLACK} stops them when live context is late;
 * the others exist to measure what it gains (journal/admission-control-law.md).
 */
public enum AdmissionPolicy {
  /** The processor takes live batches and replay tasks in arrival order, with no limit. */
  NONE,
  /** Replay has its own threads at normal priority, limited only by {@code apply --max-rate}. */
  STATIC_RATE,
  /** Live threads pre-empt the background threads, with no feedback. */
  PRIORITY,
  /** Priority, and an allowance that follows the end-to-end slack. */
  SLACK;

  public boolean usesThreadPriorities() {
    return this == PRIORITY || this == SLACK;
  }
}
