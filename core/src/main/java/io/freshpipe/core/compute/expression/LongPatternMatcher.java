package io.freshpipe.core.compute.expression;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Matches a LIKE pattern without backtracking. Each segment between two {@code %} takes its first
 * occurrence after the previous segment.
 */
final class LongPatternMatcher {
  private static final int ANY_CHARACTER = -1;
  private static final int ANY_SEQUENCE = -2;

  private LongPatternMatcher() {}

  static boolean matchesPattern(String text, String pattern, long escape) {
    int[] codePoints = text.codePoints().toArray();
    int[] source = pattern.codePoints().toArray();
    int[] symbols = new int[source.length + 1];
    int count = 0;
    for (int index = 0; index < source.length; index++) {
      int symbol = source[index];
      if (symbol != escape) {
        symbols[count++] = symbol == '%' ? ANY_SEQUENCE : symbol == '_' ? ANY_CHARACTER : symbol;
      } else if (index + 1 < source.length) {
        symbols[count++] = source[++index];
      } else {
        // As in DuckDB, this is an error only if the match reaches it before the end of the text.
        symbols[count++] = ANY_CHARACTER;
        symbols[count++] = ANY_SEQUENCE;
        if (matchesSymbols(codePoints, Arrays.copyOf(symbols, count))) {
          throw SqlStrings.createTrailingEscapeError();
        }
        return false;
      }
    }
    return matchesSymbols(codePoints, Arrays.copyOf(symbols, count));
  }

  private static boolean matchesSymbols(int[] text, int[] symbols) {
    int position = 0;
    int start = 0;
    for (int end = 0; end < symbols.length; end++) {
      if (symbols[end] == ANY_SEQUENCE) {
        int[] segment = Arrays.copyOfRange(symbols, start, end);
        if (!matchesAt(text, position, segment)) {
          position = start == 0 ? -1 : findSegment(text, position, segment);
          if (position < 0) {
            return false;
          }
        }
        position += segment.length;
        start = end + 1;
      }
    }
    int[] suffix = Arrays.copyOfRange(symbols, start, symbols.length);
    int suffixStart = text.length - suffix.length;
    return (start == 0 ? suffixStart == 0 : suffixStart >= position)
        && matchesAt(text, suffixStart, suffix);
  }

  private static boolean matchesAt(int[] text, int position, int[] segment) {
    boolean matches = position + segment.length <= text.length;
    for (int index = 0; matches && index < segment.length; index++) {
      matches = segment[index] == ANY_CHARACTER || segment[index] == text[position + index];
    }
    return matches;
  }

  /** Returns the first index from {@code start} at which {@code segment} matches, or -1. */
  private static int findSegment(int[] text, int start, int[] segment) {
    if (Arrays.stream(segment).noneMatch(symbol -> symbol == ANY_CHARACTER)) {
      return findLiteral(text, start, segment);
    }
    // Blocks keep the cost proportional to the distance to the match, however many segments follow.
    int step = Math.max(Long.SIZE, segment.length);
    long pieceCount =
        IntStream.range(0, segment.length)
            .filter(
                index ->
                    segment[index] != ANY_CHARACTER
                        && (index == 0 || segment[index - 1] == ANY_CHARACTER))
            .count();
    for (int position = start; position + segment.length <= text.length; position += step) {
      int end = Math.min(text.length, position + step + segment.length - 1);
      int offset =
          pieceCount <= segment.length / Long.SIZE
              ? findPieces(Arrays.copyOfRange(text, position, end), segment)
              : findWithWildcards(
                  sortWithIndexes(text, position, end),
                  sortWithIndexes(segment, 0, segment.length));
      if (offset >= 0) {
        return position + offset;
      }
    }
    return -1;
  }

  /** Reads {@code text} once for each literal piece between the wildcards of {@code segment}. */
  private static int findPieces(int[] text, int[] segment) {
    boolean[] hasMismatch = new boolean[text.length - segment.length + 1];
    int start = 0;
    for (int end = 0; end <= segment.length; end++) {
      if (end == segment.length || segment[end] == ANY_CHARACTER) {
        if (end > start) {
          markMismatches(text, start, Arrays.copyOfRange(segment, start, end), hasMismatch);
        }
        start = end + 1;
      }
    }
    return IntStream.range(0, hasMismatch.length)
        .filter(index -> !hasMismatch[index])
        .findFirst()
        .orElse(-1);
  }

  /** Sets element {@code i} of {@code hasMismatch} unless {@code piece} is at {@code start + i}. */
  private static void markMismatches(int[] text, int start, int[] piece, boolean[] hasMismatch) {
    int[] borders = computeBorders(piece);
    int length = 0;
    for (int index = 1 - piece.length; index < hasMismatch.length; index++) {
      length = extendMatch(piece, borders, length, text[start + index + piece.length - 1]);
      if (length == piece.length) {
        length = borders[length - 1];
      } else if (index >= 0) {
        hasMismatch[index] = true;
      }
    }
  }

  private static int[] computeBorders(int[] segment) {
    int[] borders = new int[segment.length];
    for (int index = 1; index < segment.length; index++) {
      borders[index] = extendMatch(segment, borders, borders[index - 1], segment[index]);
    }
    return borders;
  }

  /** Searches with the Knuth-Morris-Pratt algorithm, in linear time. */
  private static int findLiteral(int[] text, int start, int[] segment) {
    int[] borders = computeBorders(segment);
    int length = 0;
    for (int index = start; index < text.length; index++) {
      length = extendMatch(segment, borders, length, text[index]);
      if (length == segment.length) {
        return index + 1 - length;
      }
    }
    return -1;
  }

  private static int extendMatch(int[] segment, int[] borders, int matchedLength, int codePoint) {
    int length = matchedLength;
    while (length > 0 && segment[length] != codePoint) {
      length = borders[length - 1];
    }
    return segment[length] == codePoint ? length + 1 : 0;
  }

  /**
   * Tests 64 start positions in each operation. The arguments are from {@link #sortWithIndexes}.
   */
  private static int findWithWildcards(long[] text, long[] segment) {
    int startCount = text.length - segment.length + 1;
    long[] candidates = new long[Math.ceilDiv(startCount, Long.SIZE)];
    Arrays.fill(candidates, -1L);
    long[] occurrences = new long[text.length / Long.SIZE + 2];
    long symbol = ANY_CHARACTER;
    int next = 0;
    for (long entry : segment) {
      if (entry >> Integer.SIZE != symbol) {
        symbol = entry >> Integer.SIZE;
        Arrays.fill(occurrences, 0);
        for (; next < text.length && text[next] >> Integer.SIZE <= symbol; next++) {
          if (text[next] >> Integer.SIZE == symbol) {
            int index = (int) text[next];
            occurrences[index / Long.SIZE] |= 1L << index;
          }
        }
      }
      if (symbol != ANY_CHARACTER) {
        retainShifted(candidates, occurrences, (int) entry);
      }
    }
    int first = BitSet.valueOf(candidates).nextSetBit(0);
    return first < startCount ? first : -1;
  }

  /** Keeps bit {@code i} of {@code candidates} if {@code bits} has bit {@code i + distance}. */
  private static void retainShifted(long[] candidates, long[] bits, int distance) {
    int offset = distance / Long.SIZE;
    int shift = distance % Long.SIZE;
    for (int word = 0; word < candidates.length; word++) {
      candidates[word] &=
          (bits[offset + word] >>> shift)
              | ((bits[offset + word + 1] << 1) << (Long.SIZE - 1 - shift));
    }
  }

  /**
   * Returns each symbol in the high half and its index from {@code start} in the low, ascending.
   */
  private static long[] sortWithIndexes(int[] symbols, int start, int end) {
    long[] entries = new long[end - start];
    Arrays.setAll(entries, index -> ((long) symbols[start + index] << Integer.SIZE) | index);
    Arrays.sort(entries);
    return entries;
  }
}
