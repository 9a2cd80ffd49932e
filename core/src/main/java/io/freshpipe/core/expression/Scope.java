package io.freshpipe.core.expression;

import io.freshpipe.protocol.catalog.FieldType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names that an expression may use.
 *
 * @param variables the inputs, by their {@link FieldValues} index
 * @param timeVariable the name of {@link FieldValues#getTimeMillis}
 */
public record Scope(List<Variable> variables, String timeVariable) {
  public Scope {
    variables = List.copyOf(variables);
  }

  /**
   * A named input.
   *
   * @param type null for a list, which occupies an index but which no expression can read
   */
  public record Variable(String name, @Nullable FieldType type) {}

  /** Returns this scope with one more variable, at the next index. */
  public Scope addVariable(String name, FieldType type) {
    List<Variable> extended = new ArrayList<>(variables);
    extended.add(new Variable(name, type));
    return new Scope(extended, timeVariable);
  }
}
