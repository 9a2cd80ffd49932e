package io.freshpipe.client;

import io.freshpipe.client.routing.SourceReporter;
import io.freshpipe.client.routing.SourceTracker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes one declared source's events to its stream, and reports its watermark every 50 ms.
 * Thread-safe. Only one instance at a time may use a source's name.
 *
 * <p>Only {@link #advanceTo} makes the source current, so a producer calls it whenever it has
 * caught up with its input. In no partition does a report pass an unacknowledged event.
 */
public final class DeclaredSource implements AutoCloseable {
  private final FreshpipeClient client;
  private final String stream;
  private final SourceTracker tracker;
  private final SourceReporter reporter;

  DeclaredSource(
      FreshpipeClient client, String stream, SourceTracker tracker, SourceReporter reporter) {
    this.client = client;
    this.stream = stream;
    this.tracker = tracker;
    this.reporter = reporter;
  }

  /**
   * Writes events of the source's stream. An event whose result is {@code UNKNOWN} holds the
   * watermark until an equal event is written and acknowledged, or until {@link #abandonEvent}.
   */
  public CompletableFuture<List<WriteResult>> write(
      List<EncodedEvent> events, WriteOptions options) {
    List<EncodedEvent> copy = new ArrayList<>(events);
    encodeUnsentEvents();
    BitSet lateIndexes = tracker.addEvents(copy);
    return client
        .write(copy, options.withKeyListener(createListener(copy, lateIndexes)))
        .thenApply(
            results -> {
              tracker.recordResults(copy, results);
              List<WriteResult> flagged = new ArrayList<>(results);
              lateIndexes.stream()
                  .forEach(index -> flagged.set(index, results.get(index).markLate()));
              return flagged;
            })
        // Cancelling the caller's future must not skip the tracker.
        .copy();
  }

  public CompletableFuture<WriteResult> write(Map<String, ? extends @Nullable Object> properties) {
    return write(List.of(client.encode(stream, properties)), WriteOptions.DEFAULT)
        .thenApply(results -> results.get(0));
  }

  private void encodeUnsentEvents() {
    tracker.encodeUnsentEvents(
        client.getRoutingTable().metadataVersion(), client.getEncoder()::encodeAgain);
  }

  /** Returns a listener that keeps the arguments and the tracker in step with the write. */
  private KeyListener createListener(List<EncodedEvent> events, BitSet lateIndexes) {
    KeyListener trackerListener = tracker.createKeyListener(events);
    return new KeyListener() {
      @Override
      public void onKeyAcknowledged(int eventIndex, String entity) {
        trackerListener.onKeyAcknowledged(eventIndex, entity);
      }

      @Override
      public void onEventEncodedAgain(int eventIndex, EncodedEvent event) {
        lateIndexes.set(eventIndex, tracker.replaceEvent(events.set(eventIndex, event), event));
      }

      @Override
      public void onEventRejected(int eventIndex) {
        tracker.releaseUnencodedEvent(events.get(eventIndex));
      }
    };
  }

  /**
   * States that all input that existed at {@code eventTime} on this machine's clock, and every
   * event up to that time, has been passed to {@code write}. The source then echoes the newest
   * barrier that arrived before {@code eventTime}, which is in epoch milliseconds.
   *
   * @throws IllegalArgumentException if {@code eventTime} is over 5 minutes ahead of cluster time
   */
  public void advanceTo(long eventTime) {
    long clusterTime = client.getClusterTimeMillis();
    if (eventTime > clusterTime + Duration.ofMinutes(5).toMillis()) {
      throw new IllegalArgumentException(
          "eventTime "
              + eventTime
              + " is more than 5 minutes ahead of cluster time "
              + clusterTime);
    }
    tracker.advanceTo(eventTime);
  }

  /** Lets the watermark pass an {@code UNKNOWN} event, which fresh answers may then lack. */
  public void abandonEvent(EncodedEvent event) {
    encodeUnsentEvents();
    tracker.releaseEvent(event);
    tracker.releaseEvent(client.getEncoder().encodeAgain(event));
  }

  /** Returns why the last report of the watermark failed, or null if it succeeded. */
  public @Nullable String getReportError() {
    return reporter.getLastError();
  }

  /**
   * Ends the reports. The stream's views become stale until the source resumes or is retired. Its
   * unacknowledged events also hold the client's next instance of the source.
   */
  @Override
  public void close() {
    reporter.stop();
  }
}
