package io.freshpipe.client.routing;

import io.freshpipe.client.Limits;

/**
 * A token bucket that limits hedged reads to a share of all reads, so that they cannot multiply the
 * load on an overloaded cluster.
 *
 * <p>A fast answer adds more tokens: it shows spare capacity, which an overloaded cluster lacks.
 *
 * <p>Half of the bucket is reserved for overdue reads. Hedges against ordinary jitter therefore
 * never use up the tokens that a node's failure needs.
 */
final class HedgeBudget {
  private static final int TOKENS_PER_HEDGE = 10;
  private static final int TOKENS_PER_FAST_ANSWER = 4;
  private static final int RESERVED_TOKENS = Limits.MAX_READS_PER_DECISION * TOKENS_PER_HEDGE;
  private static final int MAX_TOKENS = 2 * RESERVED_TOKENS;

  private int tokenCount = MAX_TOKENS;

  /** Adds the token of a key's first request. */
  void recordRead() {
    tokenCount = Math.min(MAX_TOKENS, tokenCount + 1);
  }

  /** Adds the tokens of a key that was answered before it was overdue. */
  void recordFastAnswer() {
    tokenCount = Math.min(MAX_TOKENS, tokenCount + TOKENS_PER_FAST_ANSWER);
  }

  /** Takes the tokens of one hedge, and returns whether there were enough. */
  boolean tryAcquire(boolean isOverdue) {
    if (tokenCount - TOKENS_PER_HEDGE < (isOverdue ? 0 : RESERVED_TOKENS)) {
      return false;
    }
    tokenCount -= TOKENS_PER_HEDGE;
    return true;
  }
}
