package io.freshpipe.client;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.ScalarValues;
import io.freshpipe.protocol.record.ValueTag;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An answer's features, decoded on first access. A value is null, or a {@link Long}, {@link
 * Double}, {@link String}, {@link Boolean}, {@link BigInteger} or {@link List}. Thread-safe.
 */
public final class Features {
  public static final Features EMPTY =
      new Features(new ViewDefinition(0, "", 0, 0, "", List.of(), List.of()), new byte[0]);

  private final ViewDefinition view;
  private final byte[] encodedValues;
  private final List<String> selectedNames;
  private volatile @Nullable Decoded decoded;

  private record Decoded(
      Map<String, @Nullable Object> values,
      Map<String, String> errors,
      List<String> incompleteFeatures,
      boolean rowExists) {}

  private record FeatureError(String reason) {}

  /** Wraps one tagged value for each feature and derived feature of {@code view}. */
  public Features(ViewDefinition view, byte[] encodedValues) {
    this(view, encodedValues, List.of());
  }

  /** Exposes only the features in {@code selectedNames}, or all if it is empty. */
  public Features(ViewDefinition view, byte[] encodedValues, List<String> selectedNames) {
    this.selectedNames = selectedNames;
    this.view = view;
    this.encodedValues = encodedValues;
  }

  /** Wraps values that are already decoded, such as those of an HTTP answer or a test. */
  public static Features of(Map<String, @Nullable Object> values) {
    Features features = new Features(EMPTY.view, EMPTY.encodedValues);
    features.decoded = new Decoded(Collections.unmodifiableMap(values), Map.of(), List.of(), false);
    return features;
  }

  /** Returns whether the view has request fields, so that equal offsets may have other values. */
  public boolean hasRequestFields() {
    return !view.request().isEmpty();
  }

  /** Returns whether these are the fields of a table, whether or not the row exists. */
  public boolean isTableRow() {
    return TableSchema.isTableView(view);
  }

  /** Returns whether a table has a row for the key. It is false for a view. */
  public boolean exists() {
    return decode().rowExists();
  }

  /** Returns the size of the features on the wire. */
  public int getEncodedBytes() {
    return encodedValues.length;
  }

  /**
   * Returns one feature's value.
   *
   * @throws IllegalArgumentException if the answer has no such feature
   * @throws IllegalStateException if the node could not evaluate the feature
   */
  public @Nullable Object getValue(String name) {
    if (!getValues().containsKey(name)) {
      throw new IllegalArgumentException(
          "the answer has no feature '" + name + "'; it has " + getValues().keySet());
    }
    String error = getErrors().get(name);
    if (error != null) {
      throw new IllegalStateException("feature '" + name + "' could not be evaluated: " + error);
    }
    return getValues().get(name);
  }

  /** Returns all values in definition order. A feature in {@link #getErrors} maps to null. */
  public Map<String, @Nullable Object> getValues() {
    return decode().values();
  }

  /** Returns the reason for each feature that the node could not evaluate. */
  public Map<String, String> getErrors() {
    return decode().errors();
  }

  /**
   * Returns the features whose window has an event that was left out, because its {@code value} or
   * {@code where} could not be evaluated, and the derived features that use them. In an
   * explanation, also those that need expired events or a request field that was not passed.
   */
  public List<String> getIncompleteFeatures() {
    return decode().incompleteFeatures();
  }

  @Override
  public String toString() {
    return getValues()
        + (getErrors().isEmpty() ? "" : " errors=" + getErrors())
        + (getIncompleteFeatures().isEmpty() ? "" : " incomplete=" + getIncompleteFeatures());
  }

  private Decoded decode() {
    Decoded result = decoded;
    if (result == null) {
      List<String> names = view.listAnswerNames();
      Map<String, @Nullable Object> values = new LinkedHashMap<>();
      Map<String, String> errors = new LinkedHashMap<>();
      ByteReader reader = new ByteReader(encodedValues);
      for (String name : names) {
        Object value = readValue(reader);
        if (value instanceof FeatureError error) {
          errors.put(name, error.reason());
          value = null;
        }
        values.put(name, value);
      }
      boolean rowExists = Boolean.TRUE.equals(values.remove(TableSchema.EXISTS_FEATURE));
      if (!selectedNames.isEmpty()) {
        values.keySet().retainAll(new HashSet<>(selectedNames));
      }
      // A past answer has one list for failed events, and one for expired events.
      BitSet incompleteIndexes = new BitSet();
      while (reader.hasRemaining() && reader.readByte() == ValueTag.INCOMPLETE_FEATURES) {
        reader.readList(reader::readVarInt).forEach(incompleteIndexes::set);
      }
      List<String> incompleteFeatures = incompleteIndexes.stream().mapToObj(names::get).toList();
      result =
          new Decoded(
              Collections.unmodifiableMap(values),
              Collections.unmodifiableMap(errors),
              incompleteFeatures,
              rowExists);
      decoded = result;
    }
    return result;
  }

  private static @Nullable Object readValue(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case ValueTag.LIST -> readElements(reader);
      case ValueTag.BIG_INTEGER -> new BigInteger(reader.readBytes());
      case ValueTag.ERROR -> new FeatureError(reader.readString());
      default -> ScalarValues.readValue(tag, reader);
    };
  }

  private static List<@Nullable Object> readElements(ByteReader reader) {
    List<@Nullable Object> elements = new ArrayList<>();
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      elements.add(readValue(reader));
    }
    return Collections.unmodifiableList(elements);
  }
}
