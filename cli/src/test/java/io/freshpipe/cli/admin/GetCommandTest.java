package io.freshpipe.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class GetCommandTest {
  @Test
  void valueCannotControlTheTerminal() {
    String value = "\"é\\u009B\\u202E\"";
    JsonNode result = JsonMapper.shared().readTree("{\"features\": {\"note\": " + value + "}}");

    assertThat(new GetCommand().formatResult(result)).contains(value);
  }

  @Test
  void failedFeatureShowsItsError() {
    JsonNode result =
        JsonMapper.shared()
            .readTree(
                "{\"features\": {\"ratio\": null}, \"feature_errors\": {\"ratio\": \"overflow\"}}");

    assertThat(new GetCommand().formatResult(result)).contains("null (error: overflow)");
  }
}
