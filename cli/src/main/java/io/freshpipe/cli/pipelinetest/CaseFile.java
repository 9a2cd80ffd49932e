package io.freshpipe.cli.pipelinetest;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.freshpipe.cli.error.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;

/** The cases that {@code freshpipe test} checks. */
record CaseFile(@JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL) List<Case> cases) {
  /**
   * Reads after some events.
   *
   * @param events by stream, in the order of their arrival
   */
  record Case(
      @JsonSetter(nulls = Nulls.FAIL) String name,
      @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.AS_EMPTY)
          Map<String, List<Map<String, @Nullable Object>>> events,
      @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL) List<Read> reads) {}

  /** A read, and the expected values of some of its features. */
  record Read(
      @JsonSetter(nulls = Nulls.FAIL) String view,
      @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL) List<Object> key,
      @JsonSetter(nulls = Nulls.FAIL) @JsonProperty("evaluated_at") Object evaluatedAt,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, @Nullable Object> request,
      @JsonSetter(nulls = Nulls.FAIL) Map<String, @Nullable Object> expected) {}

  static CaseFile readFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      Object document =
          new Load(
                  LoadSettings.builder()
                      .setLabel(file.toString())
                      .setSchema(new CaseSchema())
                      .build())
              .loadFromInputStream(input);
      return JsonMapper.builder()
          .enable(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
          .build()
          .convertValue(Objects.requireNonNullElse(document, Map.of()), CaseFile.class);
    } catch (DatabindException e) {
      String path =
          e.getPath().stream()
              .map(
                  step ->
                      step.getIndex() < 0
                          ? "." + step.getPropertyName()
                          : "[" + step.getIndex() + "]")
              .collect(Collectors.joining());
      String problem =
          e instanceof UnrecognizedPropertyException unknown
              ? "is unknown; expected one of " + unknown.getKnownPropertyIds()
              : "is missing or has the wrong type; see 'freshpipe test --help'";
      throw new CommandException(
          file + ": " + (path.isEmpty() ? "cases" : path.substring(1)) + " " + problem, e);
    }
  }
}
