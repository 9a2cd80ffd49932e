package io.freshpipe.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws the values of one field. */
final class ValueSampler {
  private final WorkloadFile.Value spec;
  private final String type;
  private final List<Object> choices = new ArrayList<>();
  private final double[] cumulativeWeights;

  ValueSampler(String field, String type, WorkloadFile.Value spec) {
    this.spec = spec;
    this.type = type;
    Map<String, Double> weights =
        spec.constant() != null
            ? Map.of(spec.constant(), 1.0)
            : Objects.requireNonNullElse(spec.weights(), Map.of());
    cumulativeWeights = new double[weights.size()];
    double total = 0;
    for (Map.Entry<String, Double> choice : weights.entrySet()) {
      total += choice.getValue();
      cumulativeWeights[choices.size()] = total;
      choices.add(parseChoice(choice.getKey()));
    }
    boolean validRange = spec.min() < spec.max() && (!spec.logUniform() || spec.min() > 0);
    if (choices.isEmpty() && (!validRange || type.equals("boolean"))) {
      throw new IllegalArgumentException(
          "field " + field + " needs a constant, weights, or min < max (min > 0 if log_uniform)");
    }
  }

  private Object parseChoice(String text) {
    return switch (type) {
      case "long" -> Long.valueOf(text);
      case "double" -> Double.valueOf(text);
      case "boolean" -> Boolean.valueOf(text);
      default -> text;
    };
  }

  @Nullable Object sampleValue(RandomGenerator random) {
    if (spec.nullShare() > 0 && random.nextDouble() < spec.nullShare()) {
      return null;
    }
    if (!choices.isEmpty()) {
      return choices.get(sampleWeighted(cumulativeWeights, random));
    }
    double limit = type.equals("double") ? spec.max() : spec.max() + 1;
    double value =
        spec.logUniform()
            ? sampleLogUniform(spec.min(), limit, random)
            : random.nextDouble(spec.min(), limit);
    return switch (type) {
      case "double" -> Double.valueOf(value);
      case "long" -> Long.valueOf((long) value);
      default -> Long.toString((long) value);
    };
  }

  static int sampleWeighted(double[] cumulativeWeights, RandomGenerator random) {
    double point = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = 0;
    while (cumulativeWeights[index] <= point) {
      index++;
    }
    return index;
  }

  static double sampleLogUniform(double min, double max, RandomGenerator random) {
    return min * Math.exp(random.nextDouble() * Math.log(max / min));
  }
}
