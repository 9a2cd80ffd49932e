package io.freshpipe.client.routing;

import io.freshpipe.client.EncodedEvent;

/** The owner's write buffer, in which the events of shed decisions wait. */
public interface BufferSpace {
  BufferSpace UNLIMITED = new BufferSpace() {};

  default boolean tryReserve(EncodedEvent event) {
    return true;
  }

  default void release(EncodedEvent event) {}

  /** Returns whether the events should be sent at once, even if that delays decisions. */
  default boolean needsSpace() {
    return false;
  }
}
