package io.freshpipe.core.feature;

import io.freshpipe.core.expression.CompiledExpression;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The expressions and inputs that a view evaluates on the events of one stream. */
final class StreamPlan {
  final int streamId;

  /** The position among the view's streams. */
  final int index;

  final CompiledExpression[] expressions;
  final Input[] inputs;

  /** For each expression, the inputs that need its value and not only its presence. */
  final int[][] consumerInputs;

  StreamPlan(
      int streamId,
      int index,
      List<CompiledExpression> expressions,
      List<Input> inputs,
      BitSet valueInputs) {
    this.streamId = streamId;
    this.index = index;
    this.expressions = expressions.toArray(CompiledExpression[]::new);
    this.inputs = inputs.toArray(Input[]::new);
    consumerInputs = new int[expressions.size()][];
    Arrays.setAll(
        consumerInputs,
        valueIndex ->
            valueInputs.stream().filter(i -> inputs.get(i).valueIndex() == valueIndex).toArray());
  }

  /** Returns whether an update with the inputs in {@code presence} carries the value. */
  boolean isValueStored(int valueIndex, boolean[] presence) {
    for (int inputIndex : consumerInputs[valueIndex]) {
      if (presence[inputIndex]) {
        return true;
      }
    }
    return false;
  }
}
