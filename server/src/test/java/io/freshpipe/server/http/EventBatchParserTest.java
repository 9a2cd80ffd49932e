package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.NumberLiteral;
import io.freshpipe.server.json.ParsedEvent;
import io.freshpipe.server.security.ByteMutator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class EventBatchParserTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "[{\"amount\":1},{\"amount\":2}]",
        "{\"amount\":1}\n{\"amount\":2}",
        "\uFEFF{\"amount\":1}\r\n\r\n{\"amount\":2}\r\n",
        "{\"amount\":1}{\"amount\":2}",
        "{\n  \"amount\": 1\n}\n{\n  \"amount\": 2\n}\n"
      })
  void everyBodyFormGivesTheSameEvents(String body) {
    assertThat(parseBody(body))
        .containsExactly(createEvent("amount", 1L), createEvent("amount", 2L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"amount": | unexpected end of input
      {"amount":3} x | invalid JSON
      {"amount":NaN} | invalid JSON
      17 | must be a JSON object
      {"amount":1,"amount":2} | property 'amount' appears more than once
      {"other":null,"other":2} | property 'other' appears more than once
      """)
  void invalidLineIsRejectedAlone(String line, String error) {
    List<ParsedEvent> events = parseBody("{\"amount\":1}\n" + line + "\n{\"amount\":2}\n");

    assertThat(events)
        .hasSize(3)
        .startsWith(createEvent("amount", 1L))
        .endsWith(createEvent("amount", 2L));
    assertThat(((ParsedEvent.Invalid) events.get(1)).error()).contains(error).doesNotContain("`");
  }

  @Test
  void exactNumbersKeepTheirValue() {
    assertThat(
            parseBody(
                "[{\"amount\":-9223372036854775808},{\"amount\":1250.0},{\"rate\":9007199254740992},{\"rate\":0.1},{\"rate\":0e5}]"))
        .containsExactly(
            createEvent("amount", Long.MIN_VALUE),
            createEvent("amount", new NumberLiteral("1250.0")),
            createEvent("rate", 1L << 53),
            createEvent("rate", new NumberLiteral("0.1")),
            createEvent("rate", new NumberLiteral("0e5")));
  }

  @Test
  void unknownPropertyMayHoldAnyValue() {
    assertThat(parseBody("{\"other\":{\"a\":[1e999]},\"big\":1e999,\"amount\":1}"))
        .singleElement()
        .isInstanceOf(ParsedEvent.Valid.class);
  }

  @Test
  void invalidUtf8AndDeepNestingRejectOnlyTheirLine() {
    byte[] body =
        ("{\"card_id\":\"é\"}\n{\"other\":" + "[".repeat(100_000) + "\n{\"amount\":2}")
            .getBytes(StandardCharsets.ISO_8859_1);
    List<ParsedEvent> events = parseBytes(body);

    assertThat(events).hasSize(3).endsWith(createEvent("amount", 2L));
    assertThat(((ParsedEvent.Invalid) events.get(0)).error()).contains("UTF-8");
    assertThat(((ParsedEvent.Invalid) events.get(1)).error())
        .contains("nesting depth")
        .contains("64");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " \n", "[{\"amount\":1},", "[{\"amount\":1}", "[{}] []"})
  void emptyBodyOrBrokenArrayIsBadRequest(String body) {
    assertThatThrownBy(() -> parseBody(body))
        .isInstanceOfSatisfying(
            ApiException.class,
            error -> assertThat(error.toResponse().status().code()).isEqualTo(400));
  }

  @Test
  void eventCountIsLimited() {
    assertThat(parseBody("{}\n".repeat(HttpLimits.MAX_EVENTS_PER_REQUEST)))
        .hasSize(HttpLimits.MAX_EVENTS_PER_REQUEST);
    assertThatThrownBy(() -> parseBody("{}\n".repeat(HttpLimits.MAX_EVENTS_PER_REQUEST + 1)))
        .hasMessageContaining("more than 100000 events");
  }

  private static List<ParsedEvent> parseBody(String body) {
    return parseBytes(body.getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void aMutatedBatchIsParsedOrRefusedAsABadRequest() {
    String event =
        "{\"event_id\":\"e\\u00e9\",\"event_time\":1e3,\"amount\":-12,\"x\":[{},null,true]}";
    ByteMutator mutator = new ByteMutator(1);
    Set<String> outcomes = new TreeSet<>();
    for (int index = 0; index < 20_000; index++) {
      String body = index % 2 == 0 ? "[" + event + "," + event + "]" : event + "\n" + event;
      try {
        parseBytes(mutator.mutateBytes(body.getBytes(StandardCharsets.UTF_8)))
            .forEach(parsed -> outcomes.add(parsed.getClass().getSimpleName()));
      } catch (ApiException refusal) {
        outcomes.add(refusal.toResponse().status().reasonPhrase());
      }
    }
    assertThat(outcomes).containsExactly("Bad Request", "Invalid", "Valid");
  }

  private static ParsedEvent createEvent(String name, Object value) {
    return new ParsedEvent.Valid(Map.of(name, value));
  }

  private static List<ParsedEvent> parseBytes(byte[] body) {
    return EventBatchParser.parseBatch(body, _ -> {}, _ -> 0, event -> event);
  }
}
