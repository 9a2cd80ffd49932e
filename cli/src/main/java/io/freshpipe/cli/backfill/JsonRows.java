package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.server.json.EventParser;
import io.freshpipe.server.json.ParsedEvent;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Converts the text of JSON events. Values have the same types as in the HTTP API. */
final class JsonRows {
  private static final int MAX_WARNING_COUNT = 20;
  static final ObjectReader LABEL_READER =
      JsonMapper.shared()
          .reader()
          .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .with(JsonReadFeature.ALLOW_TRAILING_COMMA);

  private final InputOptions options;
  private final Consumer<String> warningSink;
  private final InputMapping mapping;
  private final RowMapper rowMapper;
  private final RowMapper exportMapper;
  private final Set<String> ignoredNames = ConcurrentHashMap.newKeySet();

  JsonRows(SourceFile file) {
    this.options = file.options();
    this.warningSink = file.warningSink();
    this.mapping = file.mapping();
    this.rowMapper = new RowMapper(file, true);
    this.exportMapper = new RowMapper(file.copyForExport(), true);
  }

  Row createRow(long line, String text) {
    return new Row(line, text.length(), () -> convertLine(text), () -> listOtherCells(text));
  }

  private @Nullable Object[] convertLine(String text) {
    if (text.length() > RowSources.MAX_ROW_LENGTH) {
      throw new InvalidInputException(
          "the line is longer than " + RowSources.MAX_ROW_LENGTH + " characters");
    }
    RowSources.checkDecoded(text, options);
    Map<String, @Nullable Object> properties =
        switch (options.isLookup ? EventParser.parseLabel(text) : EventParser.parseEvent(text)) {
          case ParsedEvent.Valid valid -> valid.properties();
          case ParsedEvent.Invalid invalid -> throw new InvalidInputException(invalid.error());
        };
    InputMapping.Match match = mapping.matchNames(properties);
    for (String name : match.unknownNames()) {
      if (ignoredNames.size() < MAX_WARNING_COUNT && ignoredNames.add(name)) {
        warningSink.accept("property '" + name + "' is not a field of the stream, and is ignored");
      }
    }
    RowMapper mapper =
        text.endsWith("}" + ExportMarkers.JSON_LINE_SUFFIX) ? exportMapper : rowMapper;
    mapper.clearUnusableTime(match.values(), () -> parseCells(text).keySet());
    return mapper.completeTypedRow(match.values());
  }

  /** Returns the properties of a valid line that fill no property of the stream. */
  private Map<String, @Nullable LabelCell> listOtherCells(String text) {
    Map<String, @Nullable LabelCell> cells = parseCells(text);
    cells.keySet().retainAll(Set.copyOf(mapping.matchNames(cells).unknownNames()));
    return cells;
  }

  /** Returns the properties of a valid line, in its order. */
  private static Map<String, @Nullable LabelCell> parseCells(String text) {
    Map<String, @Nullable LabelCell> cells = new LinkedHashMap<>();
    try (JsonParser parser = LABEL_READER.createParser(text)) {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        JsonToken token = parser.nextToken();
        int start = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren();
        cells.put(
            name,
            switch (token) {
              case VALUE_NULL -> null;
              case VALUE_STRING -> new LabelCell(LabelCell.Form.STRING, parser.getString());
              case START_OBJECT, START_ARRAY ->
                  new LabelCell(
                      LabelCell.Form.JSON,
                      text.substring(
                          start, (int) parser.currentTokenLocation().getCharOffset() + 1));
              default -> new LabelCell(LabelCell.Form.JSON, parser.getString());
            });
      }
    }
    return cells;
  }
}
