package io.freshpipe.client;

import static io.freshpipe.protocol.record.InputRules.normalizeName;

import io.freshpipe.client.InputProperty.Role;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.message.StreamFingerprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Matches input names to the properties of one stream, for every input path. Immutable.
 *
 * <p>An exact name wins. Otherwise names match whatever their case, spaces, hyphens and
 * underscores, and a field such as {@code merchant.id} matches a member of a nested map.
 */
public final class InputMapping {
  private final StreamSchema schema;
  private final StreamFingerprint fingerprint;
  private final Map<String, InputProperty> propertiesByName = new LinkedHashMap<>();
  private final Map<String, List<InputProperty>> propertiesByNormalizedName = new HashMap<>();
  private final Set<String> parentPaths = new HashSet<>();
  private final Set<String> normalizedParentPaths = new HashSet<>();
  private final List<InputProperty> properties;
  private final InputProperty eventId;
  private final InputProperty eventTime;

  /**
   * An event's values, not yet converted.
   *
   * @param values the value of each property, by index
   * @param unknownNames the input names that were ignored
   * @param isExact whether all names were exact, so that no added field can change the match
   */
  @SuppressWarnings("ArrayRecordComponent") // The values are handed over, not copied or compared.
  public record Match(@Nullable Object[] values, List<String> unknownNames, boolean isExact) {}

  public InputMapping(StreamSchema schema) {
    this.schema = schema;
    fingerprint = StreamFingerprint.of(schema, schema.fields().size());
    schema.fields().forEach(field -> addProperty(field.name(), field.type()));
    eventTime = addProperty(schema.eventTimeField(), FieldType.LONG);
    eventId = addProperty(schema.eventIdField(), FieldType.STRING);
    properties = List.copyOf(propertiesByName.values());
    for (InputProperty property : properties) {
      String name = normalizeName(property.name());
      propertiesByNormalizedName.computeIfAbsent(name, key -> new ArrayList<>()).add(property);
      addParentPaths(name, normalizedParentPaths);
      addParentPaths(property.name(), parentPaths);
    }
  }

  private static void addParentPaths(String name, Set<String> paths) {
    for (int end = name.indexOf('.'); end >= 0; end = name.indexOf('.', end + 1)) {
      paths.add(name.substring(0, end));
    }
  }

  public StreamSchema getSchema() {
    return schema;
  }

  StreamFingerprint getFingerprint() {
    return fingerprint;
  }

  /** Returns the fields in order, then the event time and the event id unless they are fields. */
  public List<InputProperty> getProperties() {
    return properties;
  }

  public InputProperty getEventId() {
    return eventId;
  }

  public InputProperty getEventTime() {
    return eventTime;
  }

  /** Returns whether the client supplies {@code property} of a table, so that no input has it. */
  public boolean isInternal(InputProperty property) {
    return schema.isTable() && property.name().startsWith(TableSchema.INTERNAL_PREFIX);
  }

  /** Returns whether a top-level {@code name} can fill a property, or hold a map that does. */
  public boolean isKnownName(String name) {
    return findMatchedName(name) != null;
  }

  /**
   * Returns the property that a top-level {@code name} can fill, or the normalized path of the map
   * that it can hold; or null.
   */
  public @Nullable String findMatchedName(String name) {
    if (propertiesByName.containsKey(name)) {
      return name;
    }
    String normalizedName = normalizeName(name);
    List<InputProperty> candidates = findCandidates(normalizedName, false);
    if (!candidates.isEmpty()) {
      return candidates.get(0).name();
    }
    return normalizedParentPaths.contains(normalizedName) ? normalizedName : null;
  }

  /**
   * Throws {@link InvalidInputException} if an inexact match is not unique, or for an unknown name
   * that the stream rejects.
   */
  public Match matchNames(Map<String, ? extends @Nullable Object> input) {
    @Nullable Object[] values = new Object[properties.size()];
    InexactMatcher matcher = null;
    for (Map.Entry<String, ? extends @Nullable Object> entry : input.entrySet()) {
      InputProperty property = propertiesByName.get(entry.getKey());
      if (property != null) {
        values[property.index()] = entry.getValue();
        continue;
      }
      if (matcher == null) {
        // The map's own key set may ignore case.
        matcher = new InexactMatcher(new HashSet<>(input.keySet()), values);
        input.forEach(matcher::addExactPaths);
      }
      matcher.matchPath(String.valueOf(entry.getKey()), entry.getValue(), false);
    }
    return new Match(values, matcher == null ? List.of() : matcher.unknownNames, matcher == null);
  }

  /** Fills the properties that one event does not name exactly. */
  private final class InexactMatcher {
    private final Set<String> inputNames;
    private final @Nullable Object[] values;
    private final @Nullable String[] matchedPaths = new String[properties.size()];
    private final List<String> unknownNames = new ArrayList<>();
    private final Set<String> exactNestedPaths = new HashSet<>();

    InexactMatcher(Set<String> inputNames, @Nullable Object[] values) {
      this.inputNames = inputNames;
      this.values = values;
    }

    /** Notes the members of a nested map whose paths are the exact names of properties. */
    void addExactPaths(String path, @Nullable Object value) {
      if (value instanceof Map<?, ?> members && parentPaths.contains(path)) {
        members.forEach(
            (key, member) -> {
              String memberPath = path + "." + key;
              if (propertiesByName.containsKey(memberPath)
                  && !(member instanceof Map && parentPaths.contains(memberPath))) {
                exactNestedPaths.add(memberPath);
              }
              addExactPaths(memberPath, member);
            });
      }
    }

    void matchPath(String path, @Nullable Object value, boolean isNested) {
      String name = normalizeName(path);
      if (value instanceof Map<?, ?> members && normalizedParentPaths.contains(name)) {
        // Each member copies the path, whose separators have no length limit.
        String parentPath =
            path.length() > 2 * name.length() && !parentPaths.contains(path) ? name : path;
        members.forEach((key, member) -> matchPath(parentPath + "." + key, member, true));
        return;
      }
      List<InputProperty> candidates = findCandidates(name, isNested);
      boolean isUsed = value == null && normalizedParentPaths.contains(name);
      for (InputProperty property : candidates) {
        boolean isExact = exactNestedPaths.contains(path);
        if (inputNames.contains(property.name())
            || (isExact
                ? !property.name().equals(path)
                : exactNestedPaths.contains(property.name()))) {
          continue;
        }
        if (candidates.size() > 1 && !isExact) {
          throw new InvalidInputException(
              "'%s' matches the fields %s; use an exact name"
                  .formatted(path, candidates.stream().map(InputProperty::name).toList()));
        }
        String otherPath = matchedPaths[property.index()];
        if (otherPath != null) {
          throw new InvalidInputException(
              "'%s' and '%s' both name field '%s'; remove or rename one"
                  .formatted(otherPath, path, property.name()));
        }
        matchedPaths[property.index()] = path;
        values[property.index()] = value;
        isUsed = true;
      }
      if (!isUsed && schema.rejectsUnknownFields()) {
        throw new InvalidInputException(
            "a property's name",
            path,
            "which is not a field of stream '"
                + schema.name()
                + "', and on_unknown_field is reject");
      }
      if (!isUsed) {
        unknownNames.add(path);
      }
    }
  }

  private List<InputProperty> findCandidates(String normalizedName, boolean isNested) {
    List<InputProperty> candidates = propertiesByNormalizedName.get(normalizedName);
    if (candidates == null && !isNested) {
      // R writes the column "card id" as "card.id".
      candidates = propertiesByNormalizedName.get(normalizedName.replace(".", ""));
    }
    return candidates == null ? List.of() : candidates;
  }

  private InputProperty addProperty(String name, FieldType type) {
    int index = propertiesByName.size();
    return propertiesByName.computeIfAbsent(
        name, key -> new InputProperty(index, name, type, getRole(name, index)));
  }

  private Role getRole(String name, int index) {
    if (name.equals(schema.eventTimeField())) {
      return Role.EVENT_TIME;
    } else if (name.equals(schema.eventIdField())) {
      return Role.EVENT_ID;
    }
    return schema.keys().stream().anyMatch(key -> key.fieldIndex() == index)
        ? Role.KEY
        : Role.VALUE;
  }
}
