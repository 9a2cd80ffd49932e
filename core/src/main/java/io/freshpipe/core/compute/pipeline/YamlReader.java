package io.freshpipe.core.compute.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.Optional;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.parser.ParserImpl;
import org.snakeyaml.engine.v2.scanner.StreamReader;

/** Parses the YAML of a pipeline file, within limits on size and nesting. */
final class YamlReader {
  static final int MAX_FILE_LENGTH = 1 << 20;
  private static final int MAX_NESTING = 16;

  private YamlReader() {}

  static YamlValue readDocument(String yaml, Diagnostics diagnostics) {
    if (yaml.length() > MAX_FILE_LENGTH) {
      throw new PipelineException(
          "the file has " + yaml.length() + " characters; the limit is " + MAX_FILE_LENGTH);
    }
    String text = (yaml.startsWith("\uFEFF") ? yaml.substring(1) : yaml).replace("\r\n", "\n");
    // One buffer holds the text, since the scanner copies its lookahead on each refill.
    LoadSettings settings = LoadSettings.builder().setBufferSize(text.length() + 2).build();
    StreamReader reader = new StreamReader(settings, text);
    try {
      checkEvents(() -> new ParserImpl(settings, reader));
      Node root =
          new Compose(settings)
              .composeString(text)
              .orElseThrow(
                  () -> new PipelineException("the file is empty; expected 'streams' or 'views'"));
      return YamlValue.createRoot(root, text.lines().toList(), diagnostics);
    } catch (MarkedYamlEngineException e) {
      int line = getLine(e.getProblemMark());
      boolean hasTab =
          text.lines().skip(line - 1L).limit(1).anyMatch(content -> content.contains("\t"));
      throw new PipelineException(
          "line "
              + line
              + ": invalid YAML: "
              + (Objects.toString(e.getContext(), "") + " " + e.getProblem()).strip()
              + (hasTab
                  ? "; replace tabs with spaces"
                  : "; check the indentation, and quote any expression that has punctuation"));
    } catch (YamlEngineException e) {
      throw new PipelineException("invalid YAML: " + e.getMessage());
    } catch (NumberFormatException _) {
      throw new PipelineException(
          "line "
              + getLine(reader.getMark())
              + ": invalid YAML: an escape is incomplete, or is no Unicode code point");
    }
  }

  static int getLine(Optional<Mark> mark) {
    return mark.map(Mark::getLine).orElse(0) + 1;
  }

  /** Bounds the recursion of {@link Compose}, and refuses tags: YAML reads "! a" as "a". */
  private static void checkEvents(Iterable<Event> events) {
    int nesting = 0;
    for (Event event : events) {
      String location = "line " + getLine(event.getStartMark()) + ": ";
      if (event instanceof CollectionStartEvent && ++nesting > MAX_NESTING) {
        throw new PipelineException(
            location + "nesting exceeds the limit of " + MAX_NESTING + " levels");
      } else if (event instanceof CollectionEndEvent) {
        nesting--;
      } else if (event instanceof ScalarEvent scalar && scalar.getTag().isPresent()) {
        throw new PipelineException(
            location + "'!' starts a YAML tag, which is unsupported; negate a condition with NOT");
      } else if (event instanceof ScalarEvent scalar
          && !UTF_8.newEncoder().canEncode(scalar.getValue())) {
        throw new PipelineException(
            location + "invalid YAML: an escape is half of a surrogate pair");
      }
    }
  }
}
