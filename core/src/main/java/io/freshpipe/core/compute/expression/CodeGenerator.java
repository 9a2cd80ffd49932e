package io.freshpipe.core.compute.expression;

import io.freshpipe.protocol.catalog.FieldType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Translates a {@link Term} into the Java source of an evaluator. Term number {@code i} has the
 * locals {@code ni} (is null) and {@code vi} (value), and for a string also {@code si} (start) and
 * {@code li} (length). No input text reaches the source: names are indexes, numbers are their bits,
 * and other literals are elements of {@link #getConstants}.
 */
final class CodeGenerator {
  /** Bytecode is shorter than its source, so this keeps the method under the JVM's 64 KiB. */
  private static final int MAX_SOURCE_LENGTH = 60_000;

  private final StringBuilder source = new StringBuilder();
  private final List<Object> constants = new ArrayList<>();
  private final Map<Integer, Integer> localsBySlot = new HashMap<>();
  private int localCount;

  CodeGenerator(Term root) {
    int local = generateTerm(root);
    String setter = "result.set" + getAccessorSuffix(root.type());
    emitCode(
        "if(n#)result.setNull();else " + setter + "(" + formatArgument(root, local) + ");", local);
  }

  String getClassBody() {
    return """
      import io.freshpipe.core.compute.expression.*;
      import io.freshpipe.protocol.Utf8Strings;
      import io.freshpipe.protocol.record.FieldValues;
      public Object[] constants;
      public void evaluate(FieldValues input, Value result) {
      try {
      %s
      } catch (EvaluationException e) { result.setError(e.getMessage());
      } catch (ArithmeticException e) { result.setError("integer overflow"); }
      }
      """
        .formatted(source);
  }

  Object[] getConstants() {
    return constants.toArray();
  }

  /** Emits the statements that evaluate {@code term}, and returns the number of its locals. */
  private int generateTerm(Term term) {
    if (term instanceof Term.Reference reference) {
      return Objects.requireNonNull(localsBySlot.get(reference.slot()));
    }
    if (term instanceof Term.Let let) {
      localsBySlot.put(let.slot(), generateTerm(let.value()));
      return generateTerm(let.body());
    }
    int local = localCount++;
    emitCode(
        "boolean n#=true;"
            + switch (term.type()) {
              case LONG -> "long v#=0;";
              case DOUBLE -> "double v#=0;";
              case BOOLEAN -> "boolean v#=false;";
              case STRING -> "byte[] v#=null;int s#=0,l#=0;";
            }
            + (term instanceof Term.Try ? "try{" : "do{"),
        local);
    generateAssignment(term, local);
    emitCode(
        term instanceof Term.Try ? "}catch(ArithmeticException e#){}" : "}while(false);", local);
    return local;
  }

  /** Emits a block that assigns the term's locals. A {@code break} leaves them as they are. */
  private void generateAssignment(Term term, int local) {
    switch (term) {
      case Term.Input input -> generateInput(input, local);
      case Term.Literal literal -> generateLiteral(literal, local);
      case Term.Call call -> generateCall(call, local);
      case Term.NullTest test -> emitValue(term, "n" + generateTerm(test.operand()), local);
      case Term.Try attempt -> emitCopy(term, generateTerm(attempt.operand()), local);
      case Term.Logical logical -> {
        emitValue(term, String.valueOf(!logical.isOr()), local);
        for (Term operand : logical.operands()) {
          int test = generateTerm(operand);
          emitCode(
              "if(n" + test + ")n#=true;else if(v" + test + "!=v#){n#=false;v#=!v#;break;}", local);
        }
      }
      case Term.Case cases -> {
        for (int i = 0; i < cases.conditions().size(); i++) {
          emitCode("if(!n#&&v#){", generateTerm(cases.conditions().get(i)));
          emitCopy(term, generateTerm(cases.results().get(i)), local);
          emitCode("break;}", local);
        }
        emitCopy(term, generateTerm(cases.results().getLast()), local);
      }
      case Term.Coalesce coalesce -> {
        for (Term operand : coalesce.operands()) {
          emitCopy(term, generateTerm(operand), local);
          emitCode("if(!n#)break;", local);
        }
      }
      case Term.Let _, Term.Reference _ ->
          throw new IllegalArgumentException(term + " has no locals");
    }
  }

  private void generateInput(Term.Input input, int local) {
    String index = "(" + input.index() + ")";
    emitCode("if(input.isNull" + index + ")break;", local);
    if (input.type() == FieldType.STRING) {
      emitCode(
          "n#=false;v#=input.getStringArray"
              + index
              + ";s#=input.getStringStart"
              + index
              + ";l#=input.getStringLength"
              + index
              + ";",
          local);
    } else {
      emitValue(input, "input.get" + getAccessorSuffix(input.type()) + index, local);
    }
  }

  private void generateLiteral(Term.Literal literal, int local) {
    Object value = literal.value();
    if (value != null) {
      emitValue(
          literal,
          switch (literal.type()) {
            case LONG -> formatBits((Long) value);
            case DOUBLE ->
                "Double.longBitsToDouble("
                    + formatBits(Double.doubleToLongBits((Double) value))
                    + ")";
            case BOOLEAN -> (Boolean) value ? "true" : "false";
            case STRING -> "(byte[])" + addConstant(SqlStrings.encodeUtf8((String) value));
          },
          local);
    }
  }

  private void generateCall(Term.Call call, int local) {
    Object constant = call.constant();
    String code =
        constant == null ? call.template() : call.template().replace("$c", addConstant(constant));
    List<Integer> arguments = new ArrayList<>();
    for (Term argument : call.arguments()) {
      int argumentLocal = generateTerm(argument);
      code = code.replace("$" + arguments.size(), formatArgument(argument, argumentLocal));
      arguments.add(argumentLocal);
    }
    if (!arguments.isEmpty()) {
      emitCode(
          arguments.stream()
              .map(argument -> "n" + argument)
              .collect(Collectors.joining("||", "if(", ")break;")),
          local);
    }
    emitValue(call, code, local);
  }

  private void emitValue(Term term, String code, int local) {
    emitCode(
        "v#=" + code + ";n#=false;" + (term.type() == FieldType.STRING ? "l#=v#.length;" : ""),
        local);
  }

  private void emitCopy(Term term, int from, int local) {
    for (String prefix :
        term.type() == FieldType.STRING ? List.of("n", "v", "s", "l") : List.of("n", "v")) {
      emitCode(prefix + "#=" + prefix + from + ";", local);
    }
  }

  /** Appends {@code code}, with {@code local} in place of each {@code #}. */
  private void emitCode(String code, int local) {
    source.append(code.replace("#", Integer.toString(local))).append('\n');
    if (source.length() > MAX_SOURCE_LENGTH) {
      throw new ExpressionException(
          "the expression exceeds the limit on generated code, about 300 operators and operands;"
              + " replace a chain of comparisons with IN, or split the expression");
    }
  }

  private String addConstant(Object constant) {
    constants.add(constant);
    return "constants[" + (constants.size() - 1) + "]";
  }

  /**
   * Returns the class whose instance a {@link Term.Call} of {@code type} can have as its result.
   */
  static String getJavaType(FieldType type) {
    return type == FieldType.STRING ? "byte[]" : getAccessorSuffix(type);
  }

  private static String formatBits(long bits) {
    return "0x" + Long.toHexString(bits) + "L";
  }

  private static String formatArgument(Term term, int local) {
    return term.type() == FieldType.STRING
        ? "v" + local + ",s" + local + ",l" + local
        : "v" + local;
  }

  private static String getAccessorSuffix(FieldType type) {
    return switch (type) {
      case LONG -> "Long";
      case DOUBLE -> "Double";
      case BOOLEAN -> "Boolean";
      case STRING -> "String";
    };
  }
}
