package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.record.FieldValues;
import java.util.List;

/** A type-checked SQL scalar expression as bytecode. Immutable and thread-safe. */
public final class CompiledExpression {
  /** The supertype of generated classes, which is public because they have their own loader. */
  public interface Evaluator {
    void evaluate(FieldValues input, Value result);
  }

  /** A use of the variable at {@code index}, which reads at most {@code maxBytes} of a string. */
  public record InputUse(int index, long maxBytes) {
    static InputUse createScan(int index) {
      return new InputUse(index, Long.MAX_VALUE);
    }
  }

  public static final int NO_INPUT = -1;
  public static final int TIME_INPUT = -2;
  public static final int MAX_COMPUTED_STRING_BYTES = 8192;

  private final FieldType type;
  private final int[] inputIndexes;
  private final List<InputUse> inputUses;
  private final int plainInputIndex;
  private final int computedPatternCount;
  private final Evaluator evaluator;

  CompiledExpression(
      FieldType type,
      int[] inputIndexes,
      List<InputUse> inputUses,
      int plainInputIndex,
      int computedPatternCount,
      Evaluator evaluator) {
    this.type = type;
    this.inputIndexes = inputIndexes;
    this.inputUses = inputUses;
    this.plainInputIndex = plainInputIndex;
    this.computedPatternCount = computedPatternCount;
    this.evaluator = evaluator;
  }

  /**
   * Returns an expression that evaluates {@code earlier} for an input whose time is before {@code
   * minTimeMillis}. Both must have the same text and variables.
   */
  CompiledExpression withEarlierEvaluation(long minTimeMillis, CompiledExpression earlier) {
    return new CompiledExpression(
        type,
        inputIndexes,
        inputUses,
        plainInputIndex,
        computedPatternCount,
        (input, result) ->
            (input.getTimeMillis() < minTimeMillis ? earlier.evaluator : evaluator)
                .evaluate(input, result));
  }

  /** Returns the number of LIKE patterns that are not literals, whose cost can be quadratic. */
  public int getComputedPatternCount() {
    return computedPatternCount;
  }

  public FieldType getType() {
    return type;
  }

  /** Returns the indexes of the variables that the expression names, ascending and distinct. */
  public int[] getInputIndexes() {
    return inputIndexes.clone();
  }

  /** Returns the uses that may read more of a value than the expression's text has. */
  public List<InputUse> getInputUses() {
    return inputUses;
  }

  /**
   * Returns the variable's index if the expression is one variable alone, {@link #TIME_INPUT} if it
   * is the time variable alone, and otherwise {@link #NO_INPUT}.
   */
  public int getPlainInputIndex() {
    return plainInputIndex;
  }

  /**
   * Evaluates the expression. An overflow, an invalid argument or a computed string above {@link
   * #MAX_COMPUTED_STRING_BYTES} sets the error state.
   */
  public void evaluate(FieldValues input, Value result) {
    evaluator.evaluate(input, result);
    if (type == FieldType.STRING
        && plainInputIndex == NO_INPUT
        && !result.isNull()
        && !result.isError()
        && result.getStringLength() > MAX_COMPUTED_STRING_BYTES) {
      result.setError(
          "the result has "
              + result.getStringLength()
              + " bytes; the limit is "
              + MAX_COMPUTED_STRING_BYTES);
    }
  }
}
