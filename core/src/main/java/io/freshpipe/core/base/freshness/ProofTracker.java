package io.freshpipe.core.base.freshness;

import java.util.ArrayDeque;

/**
 * Turns claims into a proof instant. A claim says that every event accepted before an instant is at
 * or below a log index, provided that this index commits in the claim's term.
 */
public final class ProofTracker {
  private static final int MAX_PENDING_CLAIMS = 32;

  private final ArrayDeque<Claim> pendingClaims = new ArrayDeque<>();
  private long proofNanos = Watermark.NO_PROOF;

  private record Claim(long instantNanos, long index) {}

  public void addClaim(long instantNanos, long index) {
    Claim newest = pendingClaims.peekLast();
    if (instantNanos <= (newest == null ? proofNanos : newest.instantNanos())) {
      return;
    }
    // Dropping a claim only delays the proof.
    if (newest != null && (newest.index() == index || pendingClaims.size() == MAX_PENDING_CLAIMS)) {
      pendingClaims.removeLast();
    }
    pendingClaims.addLast(new Claim(instantNanos, index));
  }

  /** Proves the claims at or below {@code committedIndex}. */
  public void proveClaims(long committedIndex) {
    while (!pendingClaims.isEmpty() && pendingClaims.getFirst().index() <= committedIndex) {
      proofNanos = pendingClaims.removeFirst().instantNanos();
    }
  }

  /** Drops unproven claims at a term change, after which their indexes may hold other entries. */
  public void dropPendingClaims() {
    pendingClaims.clear();
  }

  public long getProofNanos() {
    return proofNanos;
  }
}
