package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A decoded row. Its encoding is the concatenation of its sections. */
final class RowState {
  private static final int SECTION_OVERHEAD_BYTES = 200;

  private final RowSection[] sections;
  private final RowSection[][] sectionsByStream;
  private long evictionTime;

  RowState(ViewProgram program) {
    List<ViewProgram.SectionPlan> plans = program.sections;
    sections = plans.stream().map(plan -> plan.factory().get()).toArray(RowSection[]::new);
    sectionsByStream = new RowSection[program.streams.length][];
    Arrays.setAll(
        sectionsByStream,
        streamIndex ->
            IntStream.range(0, sections.length)
                .filter(i -> plans.get(i).streamIndex() == streamIndex)
                .mapToObj(i -> sections[i])
                .toArray(RowSection[]::new));
    for (RowSection section : sections) {
      section.setEvictionTime(evictionTime);
    }
  }

  RowSection getSection(int index) {
    return sections[index];
  }

  /** Empties the row, after which the eviction time may be any value. */
  void reset(long newEvictionTime) {
    for (RowSection section : sections) {
      section.clear();
    }
    setEvictionTime(newEvictionTime);
  }

  void setEvictionTime(long newEvictionTime) {
    if (newEvictionTime != evictionTime) {
      evictionTime = newEvictionTime;
      for (RowSection section : sections) {
        section.setEvictionTime(newEvictionTime);
      }
    }
  }

  /** Folds all remaining updates of {@code input}, decoding each into {@code update}. */
  void addUpdates(ByteReader input, Update update) {
    while (input.hasRemaining()) {
      update.readFrom(input);
      for (RowSection section : sectionsByStream[update.getStreamIndex()]) {
        section.addUpdate(update);
      }
    }
  }

  /** Removes expired entries, and returns the number of remaining ones. */
  long removeExpired() {
    long entryCount = 0;
    for (RowSection section : sections) {
      section.removeExpired();
      entryCount += section.getEntryCount();
    }
    return entryCount;
  }

  void writeTo(ByteWriter output) {
    for (RowSection section : sections) {
      section.writeTo(output);
    }
  }

  void readFrom(ByteReader input) {
    for (RowSection section : sections) {
      section.readFrom(input);
    }
  }

  long estimateHeapBytes() {
    long byteCount = 0;
    for (RowSection section : sections) {
      byteCount += SECTION_OVERHEAD_BYTES + section.estimateHeapBytes();
    }
    return byteCount;
  }
}
