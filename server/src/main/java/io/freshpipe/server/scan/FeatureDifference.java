package io.freshpipe.server.scan;

import io.freshpipe.protocol.scan.ScanQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** How often and how far one feature differs between two versions. Thread-safe. */
final class FeatureDifference {
  /** Each feature keeps an example from another answer, so no answer's limit bounds their sum. */
  private static final int MAX_EXAMPLE_BYTES = 8 << 10;

  private long differentCount;
  private long numericCount;
  private double differenceSum;
  private double maxDifference;
  private @Nullable ObjectNode example;

  synchronized void addValues(ScanQuery.Key key, @Nullable Object first, @Nullable Object second) {
    double difference =
        first instanceof Number left && second instanceof Number right
            ? Math.abs(left.doubleValue() - right.doubleValue())
            : Double.NaN;
    boolean isRetyped = first instanceof Double != second instanceof Double;
    if (Objects.equals(first, second) || (isRetyped && difference == 0)) {
      return;
    }
    differentCount++;
    if (example == null || difference > maxDifference) {
      List<Object> parts = new ArrayList<>(key.arguments().group());
      parts.addFirst(key.value());
      example =
          JsonMapper.shared()
              .createObjectNode()
              .putPOJO("key", parts.size() == 1 ? key.value() : parts);
      if (JsonMapper.shared().writeValueAsBytes(Arrays.asList(first, second)).length
          <= MAX_EXAMPLE_BYTES) {
        example.putArray("values").addPOJO(first).addPOJO(second);
      }
    }
    if (Double.isFinite(difference)) {
      numericCount++;
      differenceSum += difference;
      maxDifference = Math.max(maxDifference, difference);
    }
  }

  synchronized void writeTo(ObjectNode json, int keyCount) {
    json.put("different_keys", differentCount)
        .put("different_share", (double) differentCount / Math.max(1, keyCount));
    if (numericCount > 0) {
      json.put("mean_difference", differenceSum / numericCount)
          .put("max_difference", maxDifference);
    }
    if (example != null) {
      json.set("example", example);
    }
  }
}
