package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Checks JSON answers against the served OpenAPI document. Unlike a schema validator, it fails on a
 * property that is not documented.
 */
final class OpenApiChecker {
  private final JsonNode document;

  OpenApiChecker(String yaml) {
    this.document = YAMLMapper.shared().readTree(yaml);
  }

  void checkAnswer(String method, String path, int status, JsonNode answer) {
    JsonNode responses =
        document
            .path("paths")
            .propertyStream()
            .filter(route -> path.matches(route.getKey().replaceAll("\\{\\w+}", "[^/]+")))
            .findAny()
            .orElseThrow()
            .getValue()
            .path(method.toLowerCase(Locale.ROOT))
            .path("responses");
    JsonNode response =
        resolveReference(
            responses.path(
                responses.has(Integer.toString(status)) ? Integer.toString(status) : "default"));
    checkValue(
        method + " " + path + ": $", response.at("/content/application~1json/schema"), answer);
  }

  private void checkValue(String location, JsonNode reference, JsonNode value) {
    JsonNode schema = resolveReference(reference);
    assertThat(schema.isMissingNode()).as("%s is undocumented", location).isFalse();
    if (schema.isBoolean()) {
      assertThat(schema.asBoolean()).as(location).isTrue();
      return;
    }
    if (schema.has("anyOf")) {
      assertThat(schema.path("anyOf").valueStream())
          .anySatisfy(alternative -> checkValue(location, alternative, value));
      return;
    }
    JsonNode type = schema.path("type");
    assertThat(
            type.isArray()
                ? type.valueStream().map(JsonNode::asString)
                : Stream.of(type.asString()))
        .as(location)
        .contains(
            value.isIntegralNumber()
                ? "integer"
                : value.getNodeType().name().toLowerCase(Locale.ROOT));
    if (schema.has("enum")) {
      assertThat(schema.path("enum").valueStream()).as(location).anyMatch(value::equals);
    }
    schema
        .path("required")
        .forEach(name -> assertThat(value.propertyNames()).as(location).contains(name.asString()));
    if (value.isArray()) {
      value.forEach(element -> checkValue(location + "[]", schema.path("items"), element));
    }
    value.forEachEntry(
        (name, property) ->
            checkValue(
                location + "." + name,
                schema.path("properties").has(name)
                    ? schema.path("properties").path(name)
                    : schema.path("additionalProperties"),
                property));
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? document.at(node.path("$ref").asString().substring(1)) : node;
  }
}
