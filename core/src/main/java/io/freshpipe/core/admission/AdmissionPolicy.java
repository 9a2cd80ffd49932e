package io.freshpipe.core.admission;

/**
 * How replay and backfill are admitted. Only {@link #SLACK} protects live context; the others exist
 * to measure what it gains (journal/admission-control-law.md), and are never right in production.
 */
public enum AdmissionPolicy {
  /** No limit. */
  NONE,
  /** Only the rate cap of {@code apply --max-rate}. */
  STATIC_RATE,
  /** Live work goes first on each thread, with no feedback. */
  PRIORITY,
  /** Priority, and an allowance that follows the end-to-end slack. */
  SLACK
}
