package io.freshpipe.cli.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.cli.backfill.InputOptions.IdTimeForm;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.InputMapping;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class EventIdDeriverTest {
  @Test
  void idDoesNotChangeWhenTheEventTimeBecomesAStringField() {
    assertThatThrownBy(() -> deriveId(null, "card", "event_time"))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("--event-id-time");
    assertThat(deriveId(IdTimeForm.MILLIS, "card", "event_time")).isEqualTo(deriveId(null, "card"));
  }

  @Test
  void releasedIdsAreUnchanged() {
    assertThat(deriveId(null, "card")).isEqualTo(hashText("1:c,13:1799323200000,"));
    assertThat(deriveId(IdTimeForm.TEXT, "card", "event_time"))
        .isEqualTo(hashText("1:c,20:2027-01-07T12:00:00Z,"));
    assertThat(deriveId(null, "event_time", "card"))
        .isEqualTo(hashText("20:2027-01-07T12:00:00Z,1:c,"));
  }

  @Test
  void idDoesNotChangeWhenAnEmptyFieldBecomesAKey() {
    InputMapping mapping =
        new InputMapping(
            new StreamSchema(
                1,
                "payments",
                86_400_000,
                Stream.of("card", "ip")
                    .map(name -> new StreamSchema.Field(name, FieldType.STRING))
                    .toList(),
                List.of(
                    new StreamSchema.KeyBinding(1, "card", 0),
                    new StreamSchema.KeyBinding(2, "ip", 1, 1000, 2000, null)),
                "event_id",
                "event_time",
                List.of()));
    Object[] values =
        mapping.matchNames(Map.of("card", "", "ip", "", "event_time", 1799323200000L)).values();

    assertThat(new EventIdDeriver(mapping, List.of("card", "ip"), null).deriveId(values))
        .isEqualTo(hashText(",0:,13:1799323200000,"));
  }

  private static String hashText(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
  }

  private static String deriveId(IdTimeForm timeForm, String... fieldNames) {
    InputMapping mapping =
        new InputMapping(
            new StreamSchema(
                1,
                "payments",
                86_400_000,
                Stream.of(fieldNames)
                    .map(name -> new StreamSchema.Field(name, FieldType.STRING))
                    .toList(),
                List.of(
                    new StreamSchema.KeyBinding(1, "card", List.of(fieldNames).indexOf("card"))),
                "event_id",
                "event_time",
                List.of()));
    return new EventIdDeriver(mapping, List.of("card"), timeForm)
        .deriveId(
            mapping.matchNames(Map.of("card", "c", "event_time", "2027-01-07T12:00:00Z")).values());
  }
}
