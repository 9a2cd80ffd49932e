package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.CompiledExpression;
import io.freshpipe.core.compute.expression.EvaluationException;
import io.freshpipe.core.compute.expression.Value;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.InputRules;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a view version's answer from the features of its groups, and evaluates the derived
 * features, whose input row it also is. Used by one thread at a time.
 *
 * <p>Slots number the features of all groups in order, the derived features, and then the request
 * fields.
 */
public final class AnswerComposer implements FieldValues {
  private final ViewDefinition definition;
  private final List<Integer> groupIds;
  // Each group's first slot, and then that of the derived features.
  private final int[] firstSlots;
  // The slot of each value of the answer.
  private final int[] answerSlots;
  // The slot of each variable of the derived features' scope.
  private final int[] inputSlots;
  private final Map<String, Integer> slotsByName = new HashMap<>();
  private final int firstRequestSlot;
  private final List<CompiledExpression> derived;
  private final int[][] derivedInputSlots;
  private final Value[] values;
  private final int storedCount;
  private final BitSet derivedInputs = new BitSet();
  private final BitSet allSlots = new BitSet();
  private final BitSet selectedSlots = new BitSet();
  // The selected slots, and those that their expressions name.
  private final BitSet usedSlots = new BitSet();
  private final BitSet incompleteSlots = new BitSet();
  private final BitSet unknownRequestSlots = new BitSet();
  // Whether a whole answer is the features of one group, as they are.
  private final boolean isIdentity;
  private final boolean isTable;
  private boolean selectsAll;
  private long evaluatedAt;

  /** {@code derived} has the compiled derived features of {@code view}, in order. */
  public AnswerComposer(ViewEntry view, Catalog catalog, List<CompiledExpression> derived) {
    definition = view.definition();
    isTable = TableSchema.isTableView(definition);
    groupIds = view.listGroupIds();
    firstSlots = new int[groupIds.size() + 1];
    for (int i = 0; i < groupIds.size(); i++) {
      firstSlots[i + 1] =
          firstSlots[i]
              + Objects.requireNonNull(catalog.findGroup(groupIds.get(i)))
                  .definition()
                  .features()
                  .size();
    }
    this.derived = derived;
    storedCount = firstSlots[groupIds.size()];
    answerSlots =
        IntStream.concat(
                view.locations().stream()
                    .mapToInt(
                        location ->
                            firstSlots[groupIds.indexOf(location.groupId())]
                                + location.featureIndex()),
                IntStream.range(storedCount, storedCount + derived.size()))
            .toArray();
    Arrays.stream(answerSlots).forEach(allSlots::set);
    definition
        .listAnswerNames()
        .forEach(name -> slotsByName.put(name, answerSlots[slotsByName.size()]));
    firstRequestSlot = storedCount + derived.size();
    int slotCount = firstRequestSlot + definition.request().size();
    int featureCount = view.locations().size();
    inputSlots =
        Stream.of(
                Arrays.stream(answerSlots, 0, featureCount),
                IntStream.range(firstRequestSlot, slotCount),
                IntStream.range(storedCount, firstRequestSlot))
            .flatMapToInt(slots -> slots)
            .toArray();
    derivedInputSlots =
        derived.stream()
            .map(
                expression ->
                    Arrays.stream(expression.getInputIndexes())
                        .map(index -> inputSlots[index])
                        .toArray())
            .toArray(int[][]::new);
    values = new Value[slotCount];
    Arrays.setAll(values, _ -> new Value());
    Arrays.stream(derivedInputSlots).flatMapToInt(Arrays::stream).forEach(derivedInputs::set);
    isIdentity =
        groupIds.size() == 1
            && Arrays.equals(answerSlots, IntStream.range(0, storedCount).toArray());
  }

  public List<Integer> getGroupIds() {
    return groupIds;
  }

  /**
   * Sets the request fields and the selected features of the next answer. Unknown names are
   * ignored.
   */
  public void beginAnswer(ReadArguments arguments) {
    if (!selectsAll || !arguments.features().isEmpty()) {
      selectFeatures(arguments.features());
    }
    unknownRequestSlots.clear();
    for (int slot = firstRequestSlot; slot < values.length; slot++) {
      StreamSchema.Field field = definition.request().get(slot - firstRequestSlot);
      loadRequestField(field, arguments.request().get(field.name()), values[slot]);
    }
  }

  /**
   * Like {@link #beginAnswer}, for a past answer. Its read may have had a request field that {@code
   * arguments} does not name, so the derived features that use one are incomplete.
   */
  public void beginPastAnswer(ReadArguments arguments) {
    beginAnswer(arguments);
    for (int slot = firstRequestSlot; slot < values.length; slot++) {
      String name = definition.request().get(slot - firstRequestSlot).name();
      unknownRequestSlots.set(slot, !arguments.request().containsKey(name));
      if (values[slot].isError()) {
        StreamSchema.Field field = definition.request().get(slot - firstRequestSlot);
        loadRequestField(field, convertInput(field, arguments.request().get(name)), values[slot]);
      }
    }
  }

  /** A scan passes one value to all its versions, whose types for {@code field} may differ. */
  private static @Nullable Object convertInput(StreamSchema.Field field, @Nullable Object input) {
    try {
      return input == null ? null : InputRules.convertValue(field.type(), input);
    } catch (InputRules.ConversionException e) {
      return input;
    }
  }

  private void selectFeatures(Collection<String> names) {
    selectsAll = names.isEmpty();
    selectedSlots.clear();
    if (selectsAll) {
      selectedSlots.or(allSlots);
    }
    for (String name : names) {
      Integer slot = slotsByName.get(name);
      if (slot != null) {
        selectedSlots.set(slot);
      }
    }
    usedSlots.clear();
    usedSlots.or(selectedSlots);
    for (int i = derived.size() - 1; i >= 0 && !selectsAll; i--) {
      if (usedSlots.get(storedCount + i)) {
        for (int inputSlot : derivedInputSlots[i]) {
          usedSlots.set(inputSlot);
        }
      }
    }
  }

  private static void loadRequestField(
      StreamSchema.Field field, @Nullable Object input, Value result) {
    if (input == null) {
      result.setNull();
    } else if (input instanceof ReadArguments.InvalidValue invalid) {
      result.setError(invalid.reason());
    } else if (input instanceof Long number && field.type() == FieldType.DOUBLE) {
      result.setDouble(number.doubleValue());
    } else if (result.setObject(input) != field.type()) {
      result.setError(
          "the value of request."
              + field.name()
              + " is not a "
              + field.type().name().toLowerCase(Locale.ROOT)
              + (field.type() == FieldType.STRING
                  ? ", or exceeds the limit of "
                      + ReadArguments.MAX_REQUEST_STRING_BYTES
                      + " bytes for the text of all request fields"
                  : ""));
    }
  }

  /** Returns whether {@link #writeAnswer} would only copy its input. */
  public boolean isAnswerOfOneGroup() {
    return isIdentity && selectsAll;
  }

  /** Returns which features of the group at {@code groupIndex} the next answer needs. */
  public IntPredicate getUsedFeatures(int groupIndex) {
    return featureIndex -> usedSlots.get(firstSlots[groupIndex] + featureIndex);
  }

  /**
   * Writes one {@link ValueTag} value for each feature, then for each derived feature, and then any
   * {@link ValueTag#INCOMPLETE_FEATURES}.
   *
   * @param groupFeatures what {@link AnswerWriter} wrote for each of {@link #getGroupIds}, in order
   * @param maxBytes the size of {@code output} above which it is left incomplete
   */
  public void writeAnswer(ByteWriter groupFeatures, long time, int maxBytes, ByteWriter output) {
    writeAnswer(new GroupValues(groupFeatures), time, maxBytes, output);
  }

  /** Like the other overload, for values that several answers can share. */
  public void writeAnswer(GroupValues groups, long time, int maxBytes, ByteWriter output) {
    ByteWriter groupFeatures = groups.features;
    if (isTable) {
      TableRows.writeAnswer(groupFeatures, answerSlots.length - 1, output);
      return;
    }
    if (isAnswerOfOneGroup()) {
      output.writeRaw(groupFeatures.getArray(), 0, groupFeatures.getSize());
      return;
    }
    evaluatedAt = time;
    groups.indexSlots(firstSlots);
    incompleteSlots.clear();
    incompleteSlots.or(unknownRequestSlots);
    incompleteSlots.or(groups.incompleteSlots);
    for (int i = 0; i < answerSlots.length && output.getSize() <= maxBytes; i++) {
      int slot = answerSlots[i];
      int derivedIndex = slot - storedCount;
      if (derivedIndex < 0 && derivedInputs.get(slot)) {
        loadStoredValue(groups, i, slot);
      } else if (derivedIndex >= 0 && usedSlots.get(slot)) {
        evaluateDerived(derivedIndex, slot);
      }
      if (!selectedSlots.get(slot)) {
        output.writeByte(ValueTag.NULL);
      } else if (derivedIndex < 0) {
        groups.copyValue(slot, output);
      } else {
        ValueCodec.writeTagged(derived.get(derivedIndex).getType(), values[slot], output);
      }
    }
    incompleteSlots.and(selectedSlots);
    if (!incompleteSlots.isEmpty()) {
      output.writeByte(ValueTag.INCOMPLETE_FEATURES);
      int count = 0;
      for (int slot : answerSlots) {
        count += incompleteSlots.get(slot) ? 1 : 0;
      }
      output.writeVarLong(count);
      for (int index = 0; index < answerSlots.length; index++) {
        if (incompleteSlots.get(answerSlots[index])) {
          output.writeVarLong(index);
        }
      }
    }
  }

  private void loadStoredValue(GroupValues groups, int featureIndex, int slot) {
    groups.loadValue(slot, values[slot]);
    if (values[slot].isError()) {
      values[slot].setError(
          "feature "
              + definition.features().get(featureIndex).name()
              + " is "
              + values[slot].getError());
    }
  }

  private void evaluateDerived(int derivedIndex, int slot) {
    for (int inputSlot : derivedInputSlots[derivedIndex]) {
      if (incompleteSlots.get(inputSlot)) {
        incompleteSlots.set(slot);
      }
    }
    derived.get(derivedIndex).evaluate(this, values[slot]);
  }

  @Override
  public long getTimeMillis() {
    return evaluatedAt;
  }

  /**
   * An expression calls this before it reads an input, so only an input that it reaches fails it.
   */
  @Override
  public boolean isNull(int fieldIndex) {
    Value value = values[inputSlots[fieldIndex]];
    if (value.isError()) {
      throw new EvaluationException(value.getError());
    }
    return value.isNull();
  }

  @Override
  public long getLong(int fieldIndex) {
    return values[inputSlots[fieldIndex]].getLong();
  }

  @Override
  public double getDouble(int fieldIndex) {
    return values[inputSlots[fieldIndex]].getDouble();
  }

  @Override
  public boolean getBoolean(int fieldIndex) {
    return values[inputSlots[fieldIndex]].getBoolean();
  }

  @Override
  public byte[] getStringArray(int fieldIndex) {
    return values[inputSlots[fieldIndex]].getStringArray();
  }

  @Override
  public int getStringStart(int fieldIndex) {
    return values[inputSlots[fieldIndex]].getStringStart();
  }

  @Override
  public int getStringLength(int fieldIndex) {
    return values[inputSlots[fieldIndex]].getStringLength();
  }
}
