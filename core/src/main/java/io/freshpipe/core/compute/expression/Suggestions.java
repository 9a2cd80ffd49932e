package io.freshpipe.core.compute.expression;

import java.util.Collection;
import java.util.Locale;
import java.util.stream.IntStream;

/** Proposes the intended name after a misspelling. */
public final class Suggestions {
  private static final int MAX_LISTED_NAMES = 20;
  private static final int MAX_QUOTED_LENGTH = 128;

  private Suggestions() {}

  /** Returns a suffix for an error message: the nearest candidate, or else a list of them. */
  public static String suggestName(String name, Collection<String> candidates) {
    String nearest = null;
    int nearestDistance = Math.min(3, (name.length() + 2) / 3) + 1;
    for (String candidate : candidates) {
      if (Math.abs(candidate.length() - name.length()) < nearestDistance) {
        int distance =
            computeEditDistance(name.toLowerCase(Locale.ROOT), candidate.toLowerCase(Locale.ROOT));
        if (distance < nearestDistance) {
          nearest = candidate;
          nearestDistance = distance;
        }
      }
    }
    if (nearest != null) {
      return "; did you mean " + quoteText(nearest) + "?";
    }
    if (candidates.isEmpty()) {
      return "; none is defined";
    }
    return "; expected one of: "
        + String.join(", ", candidates.stream().limit(MAX_LISTED_NAMES).toList())
        + (candidates.size() > MAX_LISTED_NAMES ? ", ..." : "");
  }

  /** Returns input text for an error message: quoted, truncated, and on one line. */
  public static String quoteText(String text) {
    String prefix = truncateText(text, MAX_QUOTED_LENGTH);
    return "'"
        + prefix.replaceAll("\\p{Cc}", " ")
        + (prefix.length() < text.length() ? "...'" : "'");
  }

  static String truncateText(String text, int maxCodePointCount) {
    int[] codePoints = text.codePoints().limit(maxCodePointCount).toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  private static int computeEditDistance(String left, String right) {
    int[] distances = IntStream.rangeClosed(0, right.length()).toArray();
    for (int i = 0; i < left.length(); i++) {
      int diagonal = distances[0]++;
      for (int j = 0; j < right.length(); j++) {
        int substitution = diagonal + (left.charAt(i) == right.charAt(j) ? 0 : 1);
        diagonal = distances[j + 1];
        distances[j + 1] = Math.min(substitution, Math.min(distances[j], diagonal) + 1);
      }
    }
    return distances[right.length()];
  }
}
