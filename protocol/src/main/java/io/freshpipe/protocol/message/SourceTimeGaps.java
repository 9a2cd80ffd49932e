package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Ascending ranges in which no committed entry of a partition has its source time. A session holds
 * the source time of a committed entry, so a time in a gap proves that a restore discarded that
 * entry, whatever the clocks show. The list may be incomplete.
 */
public record SourceTimeGaps(List<Gap> gaps) {
  public static final SourceTimeGaps NONE = new SourceTimeGaps(List.of());

  /** A session or an answer with this source time has none. It is in no gap. */
  public static final long NO_TIME = 0;

  private static final int MAX_GAP_COUNT = 64;

  /** The times strictly between the source times of two consecutive entries. */
  public record Gap(long previousTime, long nextTime) {}

  public static SourceTimeGaps readFrom(ByteReader reader) {
    return new SourceTimeGaps(
        reader.readList(() -> new Gap(reader.readVarLong(), reader.readVarLong())));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeList(
        gaps,
        gap -> {
          writer.writeVarLong(gap.previousTime());
          writer.writeVarLong(gap.nextTime());
        });
  }

  public boolean isEmpty() {
    return gaps.isEmpty();
  }

  public boolean containsTime(long sourceTime) {
    for (int i = gaps.size() - 1; i >= 0 && sourceTime < gaps.get(i).nextTime(); i--) {
      if (sourceTime > gaps.get(i).previousTime()) {
        return true;
      }
    }
    return false;
  }

  /** Appends a gap, and drops the oldest one beyond {@code MAX_GAP_COUNT}. */
  public SourceTimeGaps withGap(long previousTime, long nextTime) {
    List<Gap> newGaps =
        new ArrayList<>(gaps.subList(Math.max(0, gaps.size() + 1 - MAX_GAP_COUNT), gaps.size()));
    newGaps.add(new Gap(previousTime, nextTime));
    return new SourceTimeGaps(List.copyOf(newGaps));
  }

  /** Returns the gaps that end after {@code sourceTime}. */
  public SourceTimeGaps selectAfter(long sourceTime) {
    return new SourceTimeGaps(gaps.subList(countGapsThrough(sourceTime), gaps.size()));
  }

  /** Returns the gaps that end at or before {@code sourceTime}. */
  public SourceTimeGaps selectThrough(long sourceTime) {
    return new SourceTimeGaps(gaps.subList(0, countGapsThrough(sourceTime)));
  }

  private int countGapsThrough(long sourceTime) {
    int gapCount = gaps.size();
    while (gapCount > 0 && gaps.get(gapCount - 1).nextTime() > sourceTime) {
      gapCount--;
    }
    return gapCount;
  }
}
