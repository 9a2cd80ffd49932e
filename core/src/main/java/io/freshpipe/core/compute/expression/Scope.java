package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names that an expression may use.
 *
 * @param variables the inputs, by their {@link FieldValues} index
 * @param timeVariable the name of {@link FieldValues#getTimeMillis}
 * @param timeZones null for the rules of this JDK
 */
public record Scope(
    List<Variable> variables, String timeVariable, @Nullable TimeZoneRules timeZones) {
  public Scope {
    variables = List.copyOf(variables);
  }

  public Scope(List<Variable> variables, String timeVariable) {
    this(variables, timeVariable, null);
  }

  /**
   * A named input. For a list, {@code type} is that of its elements.
   *
   * @param failureIndex a boolean variable that makes a use of this one an evaluation error, or
   *     {@link Lookup#NO_FAILURE_INDEX}
   */
  public record Variable(String name, FieldType type, boolean isList, int failureIndex) {

    public Variable(String name, FieldType type, boolean isList) {
      this(name, type, isList, Lookup.NO_FAILURE_INDEX);
    }

    public Variable(String name, FieldType type) {
      this(name, type, /* isList= */ false);
    }
  }

  /** Returns this scope with one more variable, at the next index. */
  public Scope addVariable(String name, FieldType type) {
    List<Variable> extended = new ArrayList<>(variables);
    extended.add(new Variable(name, type));
    return new Scope(extended, timeVariable, timeZones);
  }

  public Scope withTimeZones(@Nullable TimeZoneRules newTimeZones) {
    return new Scope(variables, timeVariable, newTimeZones);
  }
}
