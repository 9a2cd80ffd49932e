package io.freshpipe.cli.backfill;

import java.text.DateFormatSymbols;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the UTC offsets that a zone name such as {@code EST} can mean. {@code java.time} instead
 * selects any one zone with that name, and ignores whether the name is its standard or daylight
 * one.
 */
final class ZoneNames {
  /** In the order of {@link DateFormatSymbols#getZoneStrings}, which has two names for each. */
  private enum NameType {
    STANDARD,
    DAYLIGHT,
    GENERIC
  }

  private record Candidate(ZoneId zone, NameType type) {
    Stream<ZoneOffset> streamOffsets(LocalDateTime time) {
      ZoneRules rules = zone.getRules();
      Instant instant = time.atZone(zone).toInstant();
      return switch (type) {
        case STANDARD -> Stream.of(rules.getStandardOffset(instant));
        case DAYLIGHT ->
            rules.getValidOffsets(time).stream()
                .filter(offset -> rules.isDaylightSavings(time.toInstant(offset)));
        case GENERIC -> rules.getValidOffsets(time).stream();
      };
    }
  }

  private static final Pattern WORD_SEPARATOR = Pattern.compile("\\P{L}+");
  private static final Map<List<String>, List<Candidate>> CANDIDATES_BY_NAME = indexNames();

  private ZoneNames() {}

  /** Returns whether {@code text} gives {@code zone} by its id, and not by a name. */
  static boolean containsZoneId(String text, ZoneId zone) {
    String id = zone.getId().toUpperCase(Locale.ROOT);
    return text.toUpperCase(Locale.ROOT).contains(id)
        && (zone.getRules().isFixedOffset() || !CANDIDATES_BY_NAME.containsKey(List.of(id)));
  }

  /**
   * Returns the distinct offsets of the zone name in {@code text} at {@code time}. If {@code
   * preferredZone} has that name, the other zones are ignored.
   */
  static List<ZoneOffset> findOffsets(
      String text, LocalDateTime time, @Nullable ZoneId preferredZone) {
    List<Candidate> candidates = findCandidates(splitWords(text));
    List<Candidate> preferred =
        candidates.stream().filter(candidate -> candidate.zone().equals(preferredZone)).toList();
    return (preferred.isEmpty() ? candidates : preferred)
        .stream().flatMap(candidate -> candidate.streamOffsets(time)).distinct().sorted().toList();
  }

  /** Looks up the longest name in {@code words}, and of those the last. */
  private static List<Candidate> findCandidates(List<String> words) {
    for (int length = words.size(); length > 0; length--) {
      for (int start = words.size() - length; start >= 0; start--) {
        List<Candidate> candidates = CANDIDATES_BY_NAME.get(words.subList(start, start + length));
        if (candidates != null) {
          return candidates;
        }
      }
    }
    return List.of();
  }

  private static Map<List<String>, List<Candidate>> indexNames() {
    Map<List<String>, List<Candidate>> candidatesByName = new HashMap<>();
    Set<String> zoneIds = ZoneId.getAvailableZoneIds();
    for (String[] row : DateFormatSymbols.getInstance(Locale.ENGLISH).getZoneStrings()) {
      List<String> names = List.of(row).subList(1, row.length);
      for (String name : names) {
        // A zone with no name has its offset instead, such as GMT+05:00.
        if (zoneIds.contains(row[0]) && name.chars().noneMatch(Character::isDigit)) {
          candidatesByName
              .computeIfAbsent(splitWords(name), _ -> new ArrayList<>())
              .add(new Candidate(ZoneId.of(row[0]), NameType.values()[names.indexOf(name) / 2]));
        }
      }
    }
    return candidatesByName;
  }

  private static List<String> splitWords(String text) {
    return WORD_SEPARATOR
        .splitAsStream(text.toUpperCase(Locale.ROOT))
        .filter(word -> !word.isEmpty())
        .toList();
  }
}
