package io.freshpipe.server.config;

import io.freshpipe.core.compute.expression.Suggestions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Typed access to one YAML mapping. A key with a null value counts as absent. */
final class ConfigSection {
  private final JsonNode mapping;
  private final String keyPrefix;

  ConfigSection(JsonNode mapping, String keyPrefix, List<String> knownKeys) {
    this.mapping = mapping;
    this.keyPrefix = keyPrefix;
    if (!mapping.isObject()) {
      throw new ConfigException(
          (keyPrefix.isEmpty() ? "the file" : keyPrefix.substring(0, keyPrefix.length() - 1))
              + " must be a mapping with the keys "
              + knownKeys);
    }
    for (String key : mapping.propertyNames()) {
      if (!knownKeys.contains(key)) {
        throw new ConfigException(
            "unknown key '" + keyPrefix + key + "'" + Suggestions.suggestName(key, knownKeys));
      }
    }
  }

  boolean hasKey(String key) {
    return mapping.hasNonNull(key);
  }

  String getString(String key) {
    JsonNode value = getValue(key);
    if (!value.isValueNode() || value.asString().isBlank()) {
      throw createValueError(key, "a non-empty string");
    }
    return value.asString();
  }

  String getString(String key, String defaultValue) {
    return hasKey(key) ? getString(key) : defaultValue;
  }

  int getInteger(String key, int minValue, int maxValue) {
    JsonNode value = getValue(key);
    if (!value.isInt() || value.intValue() < minValue || value.intValue() > maxValue) {
      throw createValueError(key, "an integer from " + minValue + " to " + maxValue);
    }
    return value.intValue();
  }

  boolean getFlag(String key) {
    if (hasKey(key) && !getValue(key).isBoolean()) {
      throw createValueError(key, "true or false");
    }
    return hasKey(key) && getValue(key).booleanValue();
  }

  long getSize(String key, long minBytes, long defaultBytes) {
    if (!hasKey(key)) {
      return defaultBytes;
    }
    String text = getString(key);
    long sizeBytes;
    try {
      sizeBytes = DataSizes.parseSize(text);
    } catch (ConfigException exception) {
      throw new ConfigException(keyPrefix + key + ": " + exception.getMessage());
    }
    if (sizeBytes < minBytes) {
      throw createValueError(key, "at least " + DataSizes.formatSize(minBytes));
    }
    return sizeBytes;
  }

  ConfigSection getSection(String key, List<String> knownKeys) {
    return new ConfigSection(getValue(key), keyPrefix + key + ".", knownKeys);
  }

  List<ConfigSection> getSections(String key, List<String> knownKeys) {
    if (!hasKey(key)) {
      return List.of();
    }
    if (!getValue(key).isArray()) {
      throw createValueError(key, "a list");
    }
    List<ConfigSection> sections = new ArrayList<>();
    for (JsonNode element : getValue(key)) {
      sections.add(
          new ConfigSection(element, keyPrefix + key + "[" + sections.size() + "].", knownKeys));
    }
    return sections;
  }

  /** Returns the sections of a mapping whose keys the user chooses. */
  Map<String, ConfigSection> getNamedSections(String key, List<String> knownKeys) {
    Map<String, ConfigSection> sections = new TreeMap<>();
    getEntries(key)
        .forEach(
            entry ->
                sections.put(
                    entry.getKey(),
                    new ConfigSection(
                        entry.getValue(),
                        keyPrefix + key + "." + entry.getKey() + ".",
                        knownKeys)));
    return sections;
  }

  /** Returns a mapping of scalars. An error quotes no value, since it may be a secret. */
  Map<String, String> getStringMap(String key) {
    Map<String, String> values = new TreeMap<>();
    for (Map.Entry<String, JsonNode> entry : getEntries(key)) {
      if (!entry.getValue().isValueNode() || entry.getValue().isNull()) {
        throw new ConfigException(
            keyPrefix + key + "." + entry.getKey() + " must be a single value");
      }
      values.put(entry.getKey(), entry.getValue().asString());
    }
    return values;
  }

  private Set<Map.Entry<String, JsonNode>> getEntries(String key) {
    if (hasKey(key) && !getValue(key).isObject()) {
      throw new ConfigException(keyPrefix + key + " must be a mapping");
    }
    return mapping.path(key).properties();
  }

  ConfigException createValueError(String key, String expectation) {
    return new ConfigException(
        keyPrefix + key + " must be " + expectation + ", but is " + mapping.get(key));
  }

  private JsonNode getValue(String key) {
    if (!hasKey(key)) {
      throw new ConfigException("the key '" + keyPrefix + key + "' is required");
    }
    return mapping.get(key);
  }
}
