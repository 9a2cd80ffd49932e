package io.freshpipe.server.gateway;

import io.freshpipe.client.EncodedEvent;

/** Estimates the heap of a write through the node's client, for {@link RequestMemory}. */
public final class EventHeap {
  /** The usual ratio of a write's heap to the size of its JSON. */
  public static final long BYTES_PER_JSON_BYTE = 8;

  /** What the client and the response add to an event, and again to each of its records. */
  private static final int RESULT_BYTES = 192;

  private EventHeap() {}

  public static long estimateBytes(EncodedEvent event) {
    return event.estimateHeapBytes() + (1L + event.getRecords().size()) * RESULT_BYTES;
  }
}
