package io.freshpipe.client;

import static io.freshpipe.client.Fixtures.CLUSTER_TIME;
import static io.freshpipe.client.Fixtures.createEvent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.record.RecordCursor;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class EventEncoderTest {
  private final RoutingTable table = Fixtures.createTable(1, id -> "host-" + id + ":1");
  private final EventEncoder encoder = new EventEncoder(() -> table, () -> CLUSTER_TIME);

  private EncodedEvent encode(Object... overrides) {
    return encoder.encode("payments", createEvent("e", overrides));
  }

  private static RecordCursor openRecord(EncodedEvent event, int recordIndex) {
    byte[] bytes = event.getRecords().get(recordIndex).bytes();
    RecordCursor cursor = new RecordCursor();
    cursor.reset(bytes, 0, bytes.length);
    assertThat(cursor.next()).isTrue();
    return cursor;
  }

  private static String readKey(RecordCursor cursor) {
    return new String(
        cursor.getArray(), cursor.getKeyStart(), cursor.getKeyLength(), StandardCharsets.UTF_8);
  }

  @Test
  void everyOffsetGivesTheSameInstant() {
    Instant expected = Instant.parse("2027-01-07T10:00:00.120Z");
    for (Object time :
        List.of(
            "2027-01-07T12:00:00.12+02:00",
            "2027-01-07t10:00:00.120z",
            "2027-01-07 04:30:00.1209999999999-05:30",
            "2027-01-08T09:00:00.120+23:00",
            expected,
            expected.toEpochMilli(),
            BigDecimal.valueOf(expected.toEpochMilli()))) {
      assertThat(encode("event_time", time).getEventTime())
          .as("%s", time)
          .isEqualTo(expected.toEpochMilli());
    }
  }

  @Test
  void keysAndIdsThatConcatenateAlikeStayDistinct() {
    EncodedEvent first = encode("card_id", "1", "device_id", 23L);
    EncodedEvent second = encode("card_id", "12", "device_id", 3L);
    assertThat(
            List.of(
                openRecord(first, 0),
                openRecord(first, 1),
                openRecord(second, 0),
                openRecord(second, 1)))
        .extracting(EventEncoderTest::readKey)
        .containsExactly("1", "23", "12", "3");
    assertThat(encode("card_id", "1", "event_id", "23").getRecords().get(0).bytes())
        .isNotEqualTo(encode("card_id", "12", "event_id", "3").getRecords().get(0).bytes());
  }

  @Test
  void nullKeySkipsItsEntityAndNullDiffersFromZero() {
    assertThat(encode("card_id", null, "device_id", 7).getRecords())
        .extracting(EncodedEvent.KeyRecord::entity)
        .containsExactly("device");
    assertThat(openRecord(encode(), 0).isNull(2)).isTrue();
    assertThat(openRecord(encode("amount", 0), 0).isNull(2)).isFalse();
  }

  @Test
  void wrongValuesAreRejectedWithTheFieldName() {
    Map<String, List<Object>> invalidValues =
        Map.of(
            "amount",
                List.of(
                    "12x",
                    1.5,
                    true,
                    0x1p53,
                    BigInteger.TWO.pow(63),
                    new BigDecimal("1e999999999"),
                    List.of()),
            "score", List.of(Double.NaN, new BigDecimal("1e400"), "1f"),
            "approved", List.of(1, "true"),
            "card_id", List.of(17.0, "a\uD800", "\uDC00a", "é".repeat(513)),
            "note", List.of("x".repeat(Limits.MAX_EVENT_BYTES + 1), Map.of()),
            "event_id", List.of("", true, "x".repeat(1025)),
            "event_time",
                List.of(
                    "2027-01-07T10:00:00",
                    "2027-02-30T10:00:00Z",
                    Long.MIN_VALUE,
                    Long.MAX_VALUE,
                    Instant.MAX));
    invalidValues.forEach(
        (name, values) ->
            values.forEach(value -> assertThat(encode(name, value).getError()).startsWith(name)));
    assertThat(encode("card_id", null).getError()).contains("no key");
    assertThat(encode("event_id", null).getError()).isEqualTo("event_id is required");
    assertThat(encode("note", "x".repeat(Limits.MAX_EVENT_BYTES)).getError()).contains("limit");
    assertThat(encode("card_id", "\uD83D\uDE00".repeat(256)).getError()).isNull();
  }

  @Test
  void eventTimeLimitsAreExact() {
    long oldest = CLUSTER_TIME - Duration.ofDays(35).toMillis();
    assertThat(encode("event_time", CLUSTER_TIME + 300_000).getError()).isNull();
    assertThat(encode("event_time", CLUSTER_TIME + 300_001).getError()).contains("ahead");
    assertThat(encode("event_time", oldest).getError()).isNull();
    assertThat(encode("event_time", oldest - 1).getError()).contains("retention");
    assertThat(
            encoder.encode("payments", createEvent("e"), OptionalLong.of(CLUSTER_TIME)).getError())
        .isNull();
    assertThat(
            encoder
                .encode("payments", createEvent("e"), OptionalLong.of(CLUSTER_TIME - 1))
                .getError())
        .contains("import began");
  }

  @Test
  void typedPathEncodesTheSameBytes() {
    EventBuilder builder = encoder.newEventBuilder("payments", OptionalLong.empty());
    builder
        .begin("earlier", CLUSTER_TIME)
        .setString(builder.getFieldIndex("note"), "must not carry over");
    EncodedEvent typed =
        builder
            .begin("e", CLUSTER_TIME)
            .setString(0, "c-1")
            .setLong(2, -5)
            .setDouble(3, 2)
            .setBoolean(4, true)
            .build();
    assertThat(typed.getRecords().get(0).bytes())
        .isEqualTo(encode("amount", -5, "score", 2, "approved", true).getRecords().get(0).bytes());
    assertThatThrownBy(() -> builder.setLong(0, 1)).hasMessageContaining("card_id");
  }
}
