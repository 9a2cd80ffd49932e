package io.freshpipe.cli.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.InputMapping;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class EventIdDeriverTest {
  @Test
  @ExpectedToFail(
      value = "a released id hashes the text of a time that is a string field",
      withExceptions = AssertionError.class)
  void idDoesNotChangeWhenTheEventTimeBecomesAStringField() {
    assertThat(deriveId("card", "event_time")).isEqualTo(deriveId("card"));
  }

  private static String deriveId(String... fieldNames) {
    InputMapping mapping =
        new InputMapping(
            new StreamSchema(
                1,
                "payments",
                86_400_000,
                Stream.of(fieldNames)
                    .map(name -> new StreamSchema.Field(name, FieldType.STRING))
                    .toList(),
                List.of(new StreamSchema.KeyBinding(1, "card", 0)),
                "event_id",
                "event_time",
                List.of()));
    return new EventIdDeriver(mapping, List.of("card"))
        .deriveId(
            mapping.matchNames(Map.of("card", "c", "event_time", "2027-01-07T12:00:00Z")).values());
  }
}
