package io.freshpipe.client.routing;

import io.freshpipe.protocol.message.Barrier;

/**
 * A barrier that a source has received.
 *
 * @param sequence ascends in the order of arrival
 */
public record ReceivedBarrier(long sequence, Barrier barrier)
    implements Comparable<ReceivedBarrier> {
  /** Precedes the first barrier, and proves nothing. */
  public static final ReceivedBarrier NONE = new ReceivedBarrier(0, Barrier.NONE);

  @Override
  public int compareTo(ReceivedBarrier other) {
    return Long.compare(sequence, other.sequence);
  }
}
