package io.freshpipe.core.compute.expression;

import static io.freshpipe.core.compute.expression.Terms.coerceTerm;
import static io.freshpipe.core.compute.expression.Terms.createCall;
import static io.freshpipe.core.compute.expression.Terms.createCase;
import static io.freshpipe.core.compute.expression.Terms.createComparison;
import static io.freshpipe.protocol.catalog.FieldType.BOOLEAN;
import static io.freshpipe.protocol.catalog.FieldType.DOUBLE;
import static io.freshpipe.protocol.catalog.FieldType.LONG;
import static io.freshpipe.protocol.catalog.FieldType.STRING;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The scalar functions. They use {@link StrictMath}, so that all replicas compute equal bits. */
final class ScalarFunctions {
  private static final int MAX_ARGUMENTS = 100;
  private static final Term EMPTY_STRING = new Term.Literal(STRING, "");

  private record Definition(
      int minArguments, int maxArguments, Function<List<Term>, Term> builder) {}

  private final Map<String, Definition> definitions = new TreeMap<>();
  private final Terms terms;
  private final SqlTimes times;

  ScalarFunctions(Terms terms, @Nullable TimeZoneRules timeZones) {
    this.terms = terms;
    times = new SqlTimes(timeZones);
    defineNumericFunctions();
    defineStringFunctions();
    defineFunction(
        "date_part", 3, 3, arguments -> times.createCall("date_part", SqlTimes.PARTS, arguments));
    defineFunction(
        "date_trunc",
        3,
        3,
        arguments -> times.createCall("date_trunc", SqlTimes.TRUNCATIONS, arguments));
    defineFunction("coalesce", 1, MAX_ARGUMENTS, Terms::createCoalesce);
    defineFunction("ifnull", 2, 2, Terms::createCoalesce);
    defineFunction(
        "if", 3, 3, arguments -> createCase(arguments.subList(0, 1), arguments.subList(1, 3)));
    defineFunction(
        "nullif",
        2,
        2,
        arguments ->
            terms.shareValue(
                arguments.getFirst(),
                value ->
                    createCase(
                        List.of(createComparison("==", value, arguments.get(1))),
                        List.of(Terms.NULL, value))));
    defineFunction("least", 1, MAX_ARGUMENTS, arguments -> createExtreme("least", "<=", arguments));
    defineFunction(
        "greatest", 1, MAX_ARGUMENTS, arguments -> createExtreme("greatest", ">=", arguments));
  }

  List<String> getTimeZoneNames() {
    return times.getZoneNames();
  }

  Term createFunctionCall(String name, List<Term> arguments) {
    Definition definition = definitions.get(name.toLowerCase(Locale.ROOT));
    if (definition == null) {
      throw new ExpressionException(
          "unknown scalar function "
              + Suggestions.quoteText(name)
              + Suggestions.suggestName(name, definitions.keySet()));
    }
    int min = definition.minArguments();
    int max = definition.maxArguments();
    if (arguments.size() < min || arguments.size() > max) {
      throw new ExpressionException(
          name
              + " takes "
              + min
              + (max > min ? " to " + max : "")
              + (max > 1 ? " arguments" : " argument")
              + ", but has "
              + arguments.size());
    }
    return definition.builder().apply(arguments);
  }

  private void defineNumericFunctions() {
    for (String name : List.of("floor", "ceil", "sqrt", "log10", "exp", "sin", "cos")) {
      defineTyped(name, DOUBLE, "StrictMath." + name + "($0)", DOUBLE);
    }
    defineTyped(
        "haversine_km",
        DOUBLE,
        "SqlNumbers.computeHaversineKm($0, $1, $2, $3)",
        DOUBLE,
        DOUBLE,
        DOUBLE,
        DOUBLE);
    defineTyped("ceiling", DOUBLE, "StrictMath.ceil($0)", DOUBLE);
    defineTyped("ln", DOUBLE, "StrictMath.log($0)", DOUBLE);
    defineTyped("sign", LONG, "(long) Math.signum($0)", DOUBLE);
    for (String name : List.of("power", "pow")) {
      defineTyped(name, DOUBLE, "SqlNumbers.computePower($0, $1)", DOUBLE, DOUBLE);
    }
    defineFunction(
        "abs",
        1,
        1,
        arguments ->
            Terms.createNumeric("abs", "Math.absExact($0)", "Math.abs($0)", arguments.getFirst()));
    defineFunction(
        "round",
        1,
        2,
        arguments -> {
          FieldType type = arguments.getFirst().type() == LONG ? LONG : DOUBLE;
          Term value = coerceTerm("round", arguments.getFirst(), type);
          return arguments.size() == 1
              ? createCall(type, type == LONG ? "$0" : "SqlNumbers.roundHalfAway($0)", value)
              : createCall(
                  type,
                  type == LONG ? "SqlNumbers.roundLong($0, $1)" : "SqlNumbers.roundDouble($0, $1)",
                  value,
                  coerceTerm("round", arguments.get(1), LONG));
        });
  }

  private void defineStringFunctions() {
    defineTyped("lower", STRING, "Utf8Strings.convertCase($0, false)", STRING);
    defineTyped("upper", STRING, "Utf8Strings.convertCase($0, true)", STRING);
    defineTyped("length", LONG, "SqlStrings.countCodePoints($0)", STRING);
    defineTyped("starts_with", BOOLEAN, "SqlStrings.startsWith($0, $1)", STRING, STRING);
    defineTyped("ends_with", BOOLEAN, "SqlStrings.endsWith($0, $1)", STRING, STRING);
    for (String name : List.of("substring", "substr")) {
      defineFunction(
          name,
          2,
          3,
          arguments ->
              createTyped(
                  name,
                  STRING,
                  "SqlStrings.getSubstring($0, $1, "
                      + (arguments.size() == 3 ? "$2)" : "SqlStrings.MAX_POSITION)"),
                  arguments,
                  STRING,
                  LONG,
                  LONG));
    }
    for (String name : List.of("trim", "ltrim", "rtrim")) {
      String sides = !name.equals("rtrim") + ", " + !name.equals("ltrim");
      defineFunction(
          name,
          1,
          2,
          arguments ->
              createTyped(
                  name,
                  STRING,
                  (arguments.size() == 1
                          ? "Utf8Strings.trimSpaces($0, "
                          : "Utf8Strings.trimCharacters($0, $1, ")
                      + sides
                      + ")",
                  arguments,
                  STRING,
                  STRING));
    }
    defineFunction(
        "concat",
        1,
        MAX_ARGUMENTS,
        arguments ->
            arguments.stream()
                .map(
                    argument ->
                        Terms.createCoalesce(
                            List.of(Terms.createCast(argument, STRING), EMPTY_STRING)))
                .reduce(Terms::createConcatenation)
                .orElseThrow());
  }

  /** Returns {@code least} or {@code greatest}, which skip null arguments. */
  private Term createExtreme(String name, String operator, List<Term> arguments) {
    return Terms.unifyTypes(name, arguments).stream()
        .reduce(
            (left, right) ->
                terms.shareValue(
                    left,
                    x ->
                        terms.shareValue(
                            right,
                            y ->
                                createCase(
                                    List.of(
                                        Terms.createNullTest(y), createComparison(operator, x, y)),
                                    List.of(x, x, y)))))
        .orElseThrow();
  }

  private void defineFunction(
      String name, int minArguments, int maxArguments, Function<List<Term>, Term> builder) {
    definitions.put(name, new Definition(minArguments, maxArguments, builder));
  }

  private void defineTyped(
      String name, FieldType type, String template, FieldType... parameterTypes) {
    defineFunction(
        name,
        parameterTypes.length,
        parameterTypes.length,
        arguments -> createTyped(name, type, template, arguments, parameterTypes));
  }

  private static Term createTyped(
      String name,
      FieldType type,
      String template,
      List<Term> arguments,
      FieldType... parameterTypes) {
    return new Term.Call(
        type,
        template,
        IntStream.range(0, arguments.size())
            .mapToObj(i -> coerceTerm(name, arguments.get(i), parameterTypes[i]))
            .toList(),
        null);
  }
}
