package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.ValueTag;
import java.util.BitSet;

/**
 * What {@link AnswerWriter} wrote for some groups, indexed by the slots of an {@link
 * AnswerComposer}. All views with those groups can share it.
 */
public final class GroupValues {
  final ByteWriter features;
  final BitSet incompleteSlots = new BitSet();
  private final ByteReader input = new ByteReader(Updates.NO_BYTES);
  private final Value skipped = new Value();
  // Each slot's start and end.
  private int[] positions = {};
  private boolean isIndexed;

  /** {@code features} must not change from the first answer until {@link #clear}. */
  public GroupValues(ByteWriter features) {
    this.features = features;
  }

  public ByteWriter getFeatures() {
    return features;
  }

  public void clear() {
    features.clearAndTrim();
    isIndexed = false;
  }

  /** {@code firstSlots} has each group's first slot, and then the number of slots. */
  void indexSlots(int[] firstSlots) {
    if (isIndexed) {
      return;
    }
    isIndexed = true;
    if (positions.length < 2 * firstSlots[firstSlots.length - 1]) {
      positions = new int[2 * firstSlots[firstSlots.length - 1]];
    }

    incompleteSlots.clear();
    input.reset(features.getArray(), 0, features.getSize());
    for (int group = 0; group < firstSlots.length - 1; group++) {
      for (int slot = firstSlots[group]; slot < firstSlots[group + 1]; slot++) {
        positions[2 * slot] = input.getPosition();
        skipped.readTagged(input);
        positions[2 * slot + 1] = input.getPosition();
      }
      while (input.hasRemaining()
          && input.getArray()[input.getPosition()] == ValueTag.INCOMPLETE_FEATURES) {
        input.skipBytes(1);
        for (int featureIndex : input.readList(input::readVarInt)) {
          incompleteSlots.set(firstSlots[group] + featureIndex);
        }
      }
    }
  }

  void loadValue(int slot, Value result) {
    input.reset(features.getArray(), positions[2 * slot], getLength(slot));
    result.readTagged(input);
  }

  void copyValue(int slot, ByteWriter output) {
    output.writeRaw(features.getArray(), positions[2 * slot], getLength(slot));
  }

  private int getLength(int slot) {
    return positions[2 * slot + 1] - positions[2 * slot];
  }
}
