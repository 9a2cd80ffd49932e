package io.freshpipe.server.http;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyListener;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.routing.SourceTracker;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.message.PartitionedWatermark;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP write of a declared source. It finds the late events, and the partitions that have not
 * acknowledged.
 */
final class SourceWrite implements KeyListener {
  private final List<EncodedEvent> events;
  private final @Nullable PartitionedWatermark<Long> watermark;
  // By entity, the indexes of the events whose key is acknowledged.
  private final Map<String, BitSet> acknowledgedIndexes = new HashMap<>();

  /**
   * What an {@code UNKNOWN} event must hold.
   *
   * @param keyCount how many of the stream's keys {@code partitions} cover
   */
  record Hold(List<PartitionKeys> partitions, int keyCount) {}

  /** {@code watermark} is null before the source's first report. */
  SourceWrite(List<EncodedEvent> events, @Nullable PartitionedWatermark<Long> watermark) {
    this.events = new ArrayList<>(events);
    this.watermark = watermark;
  }

  @Override
  public void onKeyAcknowledged(int eventIndex, String entity) {
    getAcknowledgedIndexes(entity).set(eventIndex);
  }

  @Override
  public void onEventEncodedAgain(int eventIndex, EncodedEvent event) {
    events.set(eventIndex, event);
  }

  List<WriteResult> markLateEvents(List<WriteResult> results) {
    List<WriteResult> marked = new ArrayList<>(results);
    for (int index = 0; watermark != null && index < events.size(); index++) {
      if (SourceTracker.isLate(events.get(index), watermark)) {
        marked.set(index, results.get(index).markLate());
      }
    }
    return marked;
  }

  Hold describeHold(int eventIndex) {
    return new Hold(listPendingPartitions(eventIndex), events.get(eventIndex).countWrittenKeys());
  }

  /**
   * Returns the partitions that an {@code UNKNOWN} event must hold, under one partition count. That
   * is all of them if the event has no records, or if a restore has voided their acknowledgments.
   */
  List<PartitionKeys> listPendingPartitions(int eventIndex) {
    List<EncodedEvent.KeyRecord> records =
        events.get(eventIndex).getRecords().stream()
            .filter(record -> !getAcknowledgedIndexes(record.entity()).get(eventIndex))
            .toList();
    if (records.isEmpty()) {
      return List.of(SourceTracker.ALL_PARTITIONS);
    }
    int partitionCount = records.getFirst().partitionCount();
    return records.stream()
        .map(record -> new PartitionKeys(record.computePartition(partitionCount), partitionCount))
        .distinct()
        .toList();
  }

  private BitSet getAcknowledgedIndexes(String entity) {
    return acknowledgedIndexes.computeIfAbsent(entity, _ -> new BitSet());
  }
}
