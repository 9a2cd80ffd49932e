package io.freshpipe.core.compute.feature;

import io.freshpipe.protocol.ByteWriter;

/**
 * A section that gives one answer, at the time of its last {@link #reset}. It needs no state for
 * later times, so it is cheaper to load and update than the section whose encoding it reads. See
 * journal/direct-evaluation.md.
 */
abstract class AnswerSection extends RowSection {
  @Override
  final void setEvictionTime(long evictionTime) {
    throw new IllegalStateException("a section for one answer cannot move to " + evictionTime);
  }

  @Override
  final long removeExpired(SectionScratch scratch) {
    return 0;
  }

  @Override
  final void writeTo(ByteWriter output, SectionScratch scratch) {
    throw new IllegalStateException("a section for one answer has no encoding");
  }
}
