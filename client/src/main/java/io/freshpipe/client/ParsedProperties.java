package io.freshpipe.client;

import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An event's properties that can be parsed again from their text. An {@link EncodedEvent} then
 * keeps the parser, and no copy of the maps, which can take 50 times as much memory.
 */
public final class ParsedProperties extends AbstractMap<String, @Nullable Object> {
  private final Map<String, @Nullable Object> properties;
  private final Supplier<Map<String, ? extends @Nullable Object>> parser;
  private final int textBytes;

  /** {@code parser} must return a map that equals {@code properties}, on any thread. */
  public ParsedProperties(
      Map<String, @Nullable Object> properties,
      Supplier<Map<String, ? extends @Nullable Object>> parser,
      int textBytes) {
    this.properties = properties;
    this.parser = parser;
    this.textBytes = textBytes;
  }

  @Override
  public Set<Entry<String, @Nullable Object>> entrySet() {
    return properties.entrySet();
  }

  @Override
  public boolean containsKey(@Nullable Object name) {
    return properties.containsKey(name);
  }

  Supplier<Map<String, ? extends @Nullable Object>> getParser() {
    return parser;
  }

  int getTextBytes() {
    return textBytes;
  }
}
