package io.freshpipe.core.compute.pipeline;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set of names of streams, tables and views. In a pattern, {@code *} stands for any text. With no
 * pattern, the set has every name.
 */
public final class NamePatterns {
  public static final NamePatterns ALL = new NamePatterns(List.of());

  private static final int MAX_PATTERN_COUNT = 100;
  // These limits bound the time of a match. No name in a catalog is as long.
  private static final int MAX_NAME_LENGTH = 256;
  private static final int MAX_WILDCARD_COUNT = 2;

  private final List<String> patterns;
  private final Pattern expression;

  /** Throws {@link IllegalArgumentException} for an invalid pattern. */
  public NamePatterns(List<String> patterns) {
    if (patterns.size() > MAX_PATTERN_COUNT) {
      throw new IllegalArgumentException(
          "there are %d name patterns; the limit is %d"
              .formatted(patterns.size(), MAX_PATTERN_COUNT));
    }
    this.patterns = List.copyOf(patterns);
    expression =
        Pattern.compile(
            patterns.stream().map(NamePatterns::toExpression).collect(Collectors.joining("|")));
  }

  public List<String> getPatterns() {
    return patterns;
  }

  public boolean isLimited() {
    return !patterns.isEmpty();
  }

  public boolean containsName(String name) {
    return !isLimited() || (name.length() <= MAX_NAME_LENGTH && expression.matcher(name).matches());
  }

  /** Returns the name of {@code view} or of one of its streams that is not in the set, or null. */
  public @Nullable String findExcludedName(ViewDefinition view, Catalog catalog) {
    return findExcludedName(listNames(view, catalog));
  }

  /**
   * Returns a name that is not in the set, and that an apply has changed or used; or null. The
   * apply turned {@code previous} into {@code applied}.
   */
  public @Nullable String findExcludedName(Catalog previous, ApplyResult applied) {
    Catalog catalog = applied.catalog();
    return findExcludedName(
        Stream.concat(
            catalog.streams().stream()
                .filter(stream -> !stream.equals(previous.findStream(stream.id())))
                .flatMap(NamePatterns::listNames),
            applied.viewIds().stream()
                .map(id -> Objects.requireNonNull(catalog.findView(id)).definition())
                .flatMap(view -> listNames(view, catalog))));
  }

  private @Nullable String findExcludedName(Stream<String> names) {
    return names.filter(name -> !containsName(name)).findFirst().orElse(null);
  }

  private static Stream<String> listNames(StreamSchema stream) {
    return Stream.concat(Stream.of(stream.name()), stream.listReadNames().stream());
  }

  private static Stream<String> listNames(ViewDefinition view, Catalog catalog) {
    return Stream.concat(
        Stream.of(view.name()),
        view.features().stream()
            .map(feature -> Objects.requireNonNull(catalog.findStream(feature.streamId())).name()));
  }

  private static String toExpression(String pattern) {
    String[] literals = pattern.split("\\*", -1);
    if (!pattern.matches("[\\w.*-]+") || literals.length > MAX_WILDCARD_COUNT + 1) {
      throw new IllegalArgumentException(
          "the name pattern '%s' must have only letters, digits, '_', '.', '-' and up to %d of '*'"
              .formatted(pattern, MAX_WILDCARD_COUNT));
    }
    return Arrays.stream(literals).map(Pattern::quote).collect(Collectors.joining(".*"));
  }
}
