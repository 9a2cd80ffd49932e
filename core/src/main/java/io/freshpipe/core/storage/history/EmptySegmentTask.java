package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.storage.objects.StoredObject;
import io.freshpipe.protocol.record.RecordTimes;
import java.io.IOException;

/** Writes a segment with the offsets of a lost object, and no record. */
record EmptySegmentTask(SegmentDirectory directory, StoredObject lost, long sequence)
    implements SlicedTask<Segment> {
  @Override
  public Segment runSlice() throws IOException {
    SegmentName name = new SegmentName(lost.firstOffset(), lost.lastOffset(), sequence);
    try (SegmentWriter writer = new SegmentWriter(directory, name, /* isReplacement= */ true)) {
      long time = lost.maxLogAppendTime();
      return writer.publishSegment(time, Long.MIN_VALUE, time + RecordTimes.MAX_STORED_LEAD_MILLIS);
    }
  }
}
