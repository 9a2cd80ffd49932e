package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;

/**
 * A row whose sections are decoded on demand, so that an update costs nothing in the others. Its
 * encoding is the length and the bytes of each section, up to the last one that is not empty.
 */
final class RowState {
  private static final int SECTION_OVERHEAD_BYTES = 200;
  private static final byte[] NO_BYTES = new byte[0];

  // The states of a section. An outdated one is decoded, but lacks the current eviction time.
  private static final byte ENCODED = 0;
  private static final byte OUTDATED = 1;
  private static final byte CURRENT = 2;

  private final RowSection[] sections;
  private final long[] maxAges;
  private final byte[] states;
  private final int[] encodedStarts;
  private final int[] encodedLengths;
  private final ByteReader reader = new ByteReader(NO_BYTES);
  private byte[] encoding = NO_BYTES;
  // The sections from this index on are empty, and their elements of the arrays are not set.
  private int sectionLimit;
  private long evictionTime;

  RowState(ViewProgram program) {
    sections =
        program.sections.stream().map(plan -> plan.factory().get()).toArray(RowSection[]::new);
    maxAges = program.sections.stream().mapToLong(ViewProgram.SectionPlan::maxAge).toArray();
    states = new byte[sections.length];
    encodedStarts = new int[sections.length];
    encodedLengths = new int[sections.length];
  }

  /**
   * Replaces the content with the encoding at the start of {@code array}, which must not change
   * until the next call or {@link #decodeAllSections}.
   */
  void load(byte[] array, int length, long newEvictionTime) {
    evictionTime = newEvictionTime;
    sectionLimit = 0;
    if (length > 0) {
      encoding = array;
      for (reader.reset(array, 0, length); reader.hasRemaining(); sectionLimit++) {
        states[sectionLimit] = ENCODED;
        encodedLengths[sectionLimit] = reader.readVarInt();
        encodedStarts[sectionLimit] = reader.skipBytes(encodedLengths[sectionLimit]);
      }
    }
  }

  /** Returns a section in decoded form. */
  RowSection openSection(int index) {
    if (index >= sectionLimit || states[index] != CURRENT) {
      prepareSection(index);
    }
    return sections[index];
  }

  /** Makes the row independent of the array that it was loaded from. */
  void decodeAllSections() {
    for (int i = 0; i < sectionLimit; i++) {
      if (states[i] == ENCODED && encodedLengths[i] > 0) {
        prepareSection(i);
      }
    }
    encoding = NO_BYTES;
    reader.reset(NO_BYTES, 0, 0);
  }

  /** Raises the eviction time. */
  void setEvictionTime(long newEvictionTime) {
    if (newEvictionTime != evictionTime) {
      evictionTime = newEvictionTime;
      for (int i = 0; i < sectionLimit; i++) {
        states[i] = states[i] == ENCODED ? ENCODED : OUTDATED;
      }
    }
  }

  /** See {@link RowSection#addUpdates}. Sections that all updates are too old for stay encoded. */
  void addUpdates(Updates updates, int start, int end, SectionScratch scratch) {
    if (updates.hasExtension(start, end)) {
      for (int index : updates.stream.extensionSectionIndexes) {
        openSection(index).addUpdates(updates, start, end, scratch);
      }
    }
    long maxRank = updates.ranks[start];
    for (int i = start + 1; i < end; i++) {
      maxRank = Math.max(maxRank, updates.ranks[i]);
    }
    long minAge = Window.computeAge(Updates.extractEventTime(maxRank), evictionTime);
    for (int index : updates.stream.sectionIndexes) {
      if (minAge > maxAges[index]) {
        return;
      }
      openSection(index).addUpdates(updates, start, end, scratch);
    }
  }

  /** Removes expired entries of decoded sections, and returns the cost of a load, in bytes. */
  long removeExpired(SectionScratch scratch) {
    long byteCount = 0;
    for (int i = 0; i < sectionLimit; i++) {
      byteCount += states[i] == ENCODED ? encodedLengths[i] : openSection(i).removeExpired(scratch);
    }
    return byteCount;
  }

  /** Appends the encoding to {@code output}, and overwrites {@code buffer}. */
  void writeTo(ByteWriter output, ByteWriter buffer, SectionScratch scratch) {
    int end = output.getSize();
    for (int i = 0; i < sectionLimit; i++) {
      int length;
      if (states[i] == ENCODED) {
        length = encodedLengths[i];
        if (length == 0) {
          output.writeByte(0);
        } else {
          output.writeBytes(encoding, encodedStarts[i], length);
        }
      } else {
        buffer.truncate(0);
        sections[i].writeTo(buffer, scratch);
        length = buffer.getSize();
        output.writeBytes(buffer.getArray(), 0, length);
      }
      end = length > 0 ? output.getSize() : end;
    }
    output.truncate(end);
  }

  void releaseSpareMemory() {
    for (RowSection section : sections) {
      section.releaseSpareMemory();
    }
  }

  long estimateHeapBytes() {
    long byteCount = 0;
    for (RowSection section : sections) {
      byteCount += SECTION_OVERHEAD_BYTES + section.estimateHeapBytes();
    }
    return byteCount;
  }

  private void prepareSection(int index) {
    for (; sectionLimit <= index; sectionLimit++) {
      states[sectionLimit] = ENCODED;
      encodedLengths[sectionLimit] = 0;
    }
    RowSection section = sections[index];
    if (states[index] == OUTDATED) {
      section.setEvictionTime(evictionTime);
    } else {
      section.reset(evictionTime);
      if (encodedLengths[index] > 0) {
        reader.reset(encoding, encodedStarts[index], encodedLengths[index]);
        section.readFrom(reader);
      }
    }
    states[index] = CURRENT;
  }
}
