package io.freshpipe.core.compute.pipeline;

import static io.freshpipe.core.compute.expression.Suggestions.quoteText;
import static io.freshpipe.core.compute.expression.Suggestions.suggestName;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** A node of a pipeline file, with its key and line. An accessor throws on a wrong kind of node. */
final class YamlValue {
  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,127}");
  private static final Pattern FIELD_NAME = Pattern.compile("\\P{Cc}{1,128}");
  private static final int MAX_EXPANDED_LENGTH = 2 * YamlReader.MAX_FILE_LENGTH;

  private final Node node;
  private final String key;
  private final String path;
  private final int line;
  private final Diagnostics diagnostics;
  private final List<String> fileLines;
  // The characters that the whole document has returned, which aliases can multiply.
  private final AtomicInteger expandedLength;

  private YamlValue(
      Node node,
      String key,
      String path,
      int line,
      Diagnostics diagnostics,
      List<String> fileLines,
      AtomicInteger expandedLength) {
    this.node = node;
    this.key = key;
    this.path = path;
    this.line = line;
    this.diagnostics = diagnostics;
    this.fileLines = fileLines;
    this.expandedLength = expandedLength;
  }

  static YamlValue createRoot(Node node, List<String> fileLines, Diagnostics diagnostics) {
    return new YamlValue(
        node,
        "",
        "",
        YamlReader.getLine(node.getStartMark()),
        diagnostics,
        fileLines,
        new AtomicInteger());
  }

  PipelineException createError(@Nullable String cause) {
    return new PipelineException(
        "line " + line + ": " + (path.isEmpty() ? "" : path + ": ") + cause);
  }

  /** Returns the key of this value, which must be a valid name. */
  String getName() {
    return requireName(key);
  }

  /** Returns the key of this value, which must be a valid field name. */
  String getFieldName() {
    return requireFieldName(key);
  }

  boolean isScalar() {
    return node instanceof ScalarNode;
  }

  String readName() {
    return requireName(readText());
  }

  String readFieldName() {
    return requireFieldName(readText());
  }

  String readText() {
    if (!(node instanceof ScalarNode scalar) || scalar.getValue().isBlank()) {
      throw createError(
          node instanceof ScalarNode
              ? "the value is missing"
              : "expected a single value, but found a list or a mapping");
    }
    if (expandedLength.addAndGet(scalar.getValue().length()) > MAX_EXPANDED_LENGTH) {
      throw createError(
          "aliases expand the file beyond the limit of " + MAX_EXPANDED_LENGTH + " characters");
    }
    return scalar.getValue().strip();
  }

  /** Returns whether {@code part} of this scalar was joined from several lines of the file. */
  boolean isFolded(String part) {
    List<String> lines =
        fileLines.subList(
            YamlReader.getLine(node.getStartMark()) - 1,
            Math.min(YamlReader.getLine(node.getEndMark()), fileLines.size()));
    return lines.size() > 1 && lines.stream().noneMatch(fileLine -> fileLine.contains(part));
  }

  int readPositiveInt(int maximum) {
    String text = readText();
    long value = text.matches("\\d{1,10}") ? Long.parseLong(text) : 0;
    if (value < 1 || value > maximum) {
      throw createError(
          "expected an integer from 1 to " + maximum + ", but found " + quoteText(text));
    }
    return (int) value;
  }

  long readDurationMillis() {
    String text = readText();
    try {
      return DurationParser.parseMillis(text);
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  <E extends Enum<E>> E readEnum(String kind, E[] constants) {
    String text = readText();
    List<String> names =
        Arrays.stream(constants).map(constant -> constant.name().toLowerCase(Locale.ROOT)).toList();
    int index = names.indexOf(text.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw createError("unknown " + kind + " " + quoteText(text) + suggestName(text, names));
    }
    return constants[index];
  }

  List<YamlValue> readList(int maxSize) {
    if (!(node instanceof SequenceNode sequence)) {
      throw createError("expected a list, such as [a, b]");
    }
    requireSize(sequence.getValue().size(), maxSize);
    return sequence.getValue().stream()
        .map(
            element ->
                new YamlValue(
                    element,
                    key,
                    path,
                    YamlReader.getLine(element.getStartMark()),
                    diagnostics,
                    fileLines,
                    expandedLength))
        .toList();
  }

  boolean hasEntry(String name) {
    return node instanceof MappingNode mapping
        && mapping.getValue().stream()
            .anyMatch(
                tuple ->
                    tuple.getKeyNode() instanceof ScalarNode scalar
                        && scalar.getValue().equals(name));
  }

  /** Returns a mapping's values in file order. A key with no value is an empty mapping. */
  List<YamlValue> readEntries(int maxSize) {
    if (node instanceof ScalarNode scalar && scalar.getValue().isEmpty()) {
      return List.of();
    }
    if (!(node instanceof MappingNode mapping)) {
      throw createError("expected a mapping, such as {name: value}");
    }
    requireSize(mapping.getValue().size(), maxSize);
    Map<String, YamlValue> entries = new LinkedHashMap<>();
    for (NodeTuple tuple : mapping.getValue()) {
      if (!(tuple.getKeyNode() instanceof ScalarNode name)) {
        throw createError("a key must be a name, not a list or a mapping");
      }
      String label =
          NAME.matcher(name.getValue()).matches() ? name.getValue() : quoteText(name.getValue());
      YamlValue entry =
          new YamlValue(
              tuple.getValueNode(),
              name.getValue(),
              path.isEmpty() ? label : path + "." + label,
              YamlReader.getLine(name.getStartMark()),
              diagnostics,
              fileLines,
              expandedLength);
      YamlValue first = entries.putIfAbsent(entry.key, entry);
      if (first != null) {
        diagnostics.addError(
            entry.createError("duplicate key; the first is on line " + first.line));
      }
    }
    return List.copyOf(entries.values());
  }

  /** Returns a mapping with fixed keys, and records an error for each other key. */
  Section readSection(String... allowedKeys) {
    Map<String, YamlValue> entries = new HashMap<>();
    for (YamlValue entry : readEntries(Integer.MAX_VALUE)) {
      entries.put(entry.key, entry);
      if (!List.of(allowedKeys).contains(entry.key)) {
        diagnostics.addError(
            entry.createError(
                "unknown key "
                    + quoteText(entry.key)
                    + (entry.key.matches("[\\w<]+")
                        ? suggestName(entry.key, List.of(allowedKeys))
                        : "; inside {...}, quote any expression that has a comma, and put a space after each colon")));
      }
    }
    return new Section(this, entries);
  }

  /** A mapping with fixed keys. */
  record Section(YamlValue value, Map<String, YamlValue> entries) {
    @Nullable YamlValue findValue(String key) {
      return entries.get(key);
    }

    YamlValue getValue(String key) {
      YamlValue entry = entries.get(key);
      if (entry == null) {
        throw value.createError("'" + key + "' is required");
      }
      return entry;
    }

    /** Returns the entries of a nested mapping, or none if it is absent. */
    List<YamlValue> readEntries(String key, int maxSize) {
      YamlValue entry = entries.get(key);
      return entry == null ? List.of() : entry.readEntries(maxSize);
    }
  }

  void requireSize(int size, int maxSize) {
    if (size > maxSize) {
      throw createError(size + " entries exceed the limit of " + maxSize);
    }
  }

  private String requireName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw createError(
          "invalid name "
              + quoteText(name)
              + "; use 1 to 128 ASCII letters, digits, '_', '-' and '.', with neither '-' nor '.' first");
    }
    return name;
  }

  String requireFieldName(String name) {
    if (!FIELD_NAME.matcher(name).matches()) {
      throw createError(
          "invalid field name "
              + quoteText(name)
              + "; use 1 to 128 characters, none a control character");
    }
    return name;
  }
}
