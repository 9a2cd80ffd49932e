package io.freshpipe.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenFileTest {
  private static final TokenFile PLAIN =
      TokenFile.EMPTY.withToken("app", List.of(Role.READ), "secret");

  @Test
  void onlyALimitOrTheDeployRoleNeedsTheFormatThatRelease040Refuses() {
    TokenFile limited =
        PLAIN.withToken(
            TokenFile.Entry.create("ci", List.of(Role.READ), "other")
                .withLimits(
                    List.of("fraud_*", "card-activity.v2"),
                    Instant.parse("2030-01-02T03:04:05Z"),
                    7));

    assertThat(PLAIN.formatYaml())
        .contains("format_version: 2")
        .doesNotContain("names", "expires", "max_");
    assertThat(limited.formatYaml()).contains("format_version: 3", "2030-01-02T03:04:05Z");
    assertThat(parseText(limited.formatYaml())).isEqualTo(limited);
    assertThat(limited.withoutToken("ci")).isEqualTo(PLAIN);
    assertThat(PLAIN.withToken("ci", List.of(Role.DEPLOY), "other").formatVersion()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "names: []|an empty list of names",
        "names: ['a b']|the name pattern 'a b'",
        "names: [null]|any of names",
        "name_list: [a]|any of names",
        "expires_at: tomorrow|expires_at",
        "max_requests_per_second: 0|expected at least 1",
      })
  void invalidLimitIsRefused(String property, String expectedError) {
    assertThatThrownBy(() -> parseToken(property)).hasMessageContaining(expectedError);
  }

  @ParameterizedTest
  @CsvSource({
    "fraud_, true",
    "fraud_cards, true",
    "a_x_b, true",
    "exact, true",
    "fraud, false",
    "no_fraud_cards, false",
    "exactly, false",
    "Exact, false"
  })
  void patternMatchesAWholeName(String name, boolean expected) {
    Principal principal = parseToken("names: ['fraud_*', 'a*x*b', exact]");

    assertThat(principal.findNameRefusal(name) == null).isEqualTo(expected);
  }

  private static Principal parseToken(String property) {
    return parseText(
            "{format_version: 3, tokens: [{name: a, roles: [read], sha256: '%s', %s}]}"
                .formatted("0".repeat(64), property))
        .tokens()
        .getFirst()
        .createPrincipal();
  }

  private static TokenFile parseText(String text) {
    return TokenFile.parseBytes(Path.of("tokens.yaml"), text.getBytes(UTF_8));
  }
}
