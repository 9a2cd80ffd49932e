package io.freshpipe.client;

import static io.freshpipe.client.Fixtures.CLUSTER_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.RoutingTable;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class InputRulesTest {
  private final RoutingTable table = Fixtures.createTable(1, id -> "host-" + id + ":1");
  private final EventEncoder encoder = new EventEncoder(() -> table, () -> CLUSTER_TIME);

  @Test
  void matchesNamesWhateverTheirCaseAndSeparators() {
    InputMapping mapping = createMapping("amount_minor");
    for (String name : List.of("amountMinor", "AMOUNT_MINOR", "Amount Minor", "amount-minor")) {
      InputMapping.Match match = mapping.matchNames(Map.of(name, 5));
      assertThat(match.values()).startsWith(5);
      assertThat(match.unknownNames().size()).isZero();
      assertThat(match.isExact()).isFalse();
    }
  }

  @Test
  void matchesNamesOfACaseInsensitiveMap() {
    Map<String, Object> input = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    input.put("AMOUNT", 5);
    assertThat(createMapping("amount").matchNames(input).values()).startsWith(5);
  }

  @Test
  void prefersExactNameAndRejectsAmbiguousMatch() {
    InputMapping mapping = createMapping("amount");
    InputMapping.Match match = mapping.matchNames(Map.of("Amount", 1, "amount", 2, "AMOUNT", 3));
    assertThat(match.values()).startsWith(2);
    assertThat(match.unknownNames().size()).isEqualTo(2);
    assertThatThrownBy(() -> mapping.matchNames(Map.of("Amount", 1, "AMOUNT", 3)))
        .hasMessageContaining("both name field 'amount'");
    assertThatThrownBy(() -> createMapping("a_b", "ab").matchNames(Map.of("AB", 1)))
        .hasMessageContaining("matches the fields [a_b, ab]");
  }

  @Test
  void membersDoNotCopyTheSeparatorsOfALongParentName() {
    InputMapping.Match match =
        createMapping("merchant.id")
            .matchNames(Map.of("merchant" + "_".repeat(45_000), Map.of("id", "m", "other", 1)));
    assertThat(match.values()).startsWith("m");
    assertThat(match.unknownNames()).containsExactly("merchant.other");
  }

  @Test
  void matchesNestedMapOnlyForDottedField() {
    InputMapping.Match match =
        createMapping("merchant.id", "merchant_name", "card_id")
            .matchNames(
                Map.of("Merchant", Map.of("ID", "m", "name", "n"), "card", Map.of("id", "c")));
    assertThat(match.values()).startsWith("m", null, null);
    assertThat(match.unknownNames().size()).isEqualTo(2);
  }

  @Test
  void convertsValuesWithoutLoss() {
    assertSameRecords("amount", 1250L, "1250", "1250.00", new NumberLiteral("1.25e3"), 1250f);
    assertSameRecords("amount", Long.MIN_VALUE, "-9223372036854775808");
    assertSameRecords("amount", 5000L, Instant.ofEpochSecond(5));
    assertSameRecords("score", 0.1, "0.1", new NumberLiteral("1e-1"), new BigDecimal("0.10"));
    assertSameRecords("score", 0x1p53, 1L << 53, new BigDecimal("9007199254740992.00"));
    assertSameRecords("card_id", "4711", 4711, new BigDecimal(4711));
    assertSameRecords("note", "1".repeat(30), new NumberLiteral("1".repeat(30)));
    assertSameRecords(
        "event_time",
        "2027-01-07T10:00:00Z",
        "2027-01-07T10:00:00.000+0000",
        "2027-01-07 11:00:00+01",
        "2027-01-07 10:00 UTC",
        "1799316000000");
  }

  @Test
  void rejectsConversionThatLosesInformation() {
    long inexact = (1L << 53) + 1;
    assertRejected(
        "score", "cannot hold exactly", inexact, "" + inexact, new BigDecimal(inexact + ".00"));
    assertRejected(
        "score",
        "outside the range",
        new NumberLiteral("1e999"),
        new NumberLiteral("1e-99999999999"));
    assertRejected("score", "must be a double", "NaN", "0x10", " 1", "1,5", "");
    assertRejected(
        "amount",
        "must be an integer",
        "12.5",
        new NumberLiteral("1.0000000000000000001"),
        new NumberLiteral("1e-99999999999"),
        new NumberLiteral("9223372036854775808"));
    assertRejected("amount", "may have been rounded", new NumberLiteral("3.52721E+18"), 0x1p24f);
    assertRejected("amount", "may group thousands", "1.000");
    assertRejected("card_id", "a string or an integer", 4711.0, new NumberLiteral("4711.0"), true);
  }

  @Test
  void namesTheUnitOfMisscaledEventTime() {
    assertRejected("event_time", "epoch seconds", 1799316000, "1799316000", 1799316000.25);
    assertRejected("event_time", "epoch microseconds", 1799316000000000L);
    assertRejected("event_time", "epoch nanoseconds", 1799316000000000000L);
  }

  @Test
  void treatsEmptyKeyAsNull() {
    assertSameRecords("device_id", null, "");
    assertThat(encode("card_id", "").getError()).contains("no key");
    EventBuilder builder = encoder.newEventBuilder("payments", OptionalLong.empty());
    assertThat(builder.begin("e", CLUSTER_TIME).setString(0, "").setLong(1, 7).build().getRecords())
        .extracting(EncodedEvent.KeyRecord::entity)
        .containsExactly("device");
    assertThat(
            builder
                .begin("e", CLUSTER_TIME)
                .setString(0, "")
                .setLong(1, 7)
                .build()
                .getRecords()
                .get(0)
                .bytes())
        .isEqualTo(
            builder.begin("e", CLUSTER_TIME).setLong(1, 7).build().getRecords().get(0).bytes());
  }

  private EncodedEvent encode(String name, Object value) {
    return encoder.encode("payments", Fixtures.createEvent("e", name, value));
  }

  private List<String> encodeRecords(String name, Object value) {
    EncodedEvent event = encode(name, value);
    assertThat(event.getError()).isNull();
    return event.getRecords().stream().map(key -> HexFormat.of().formatHex(key.bytes())).toList();
  }

  private void assertSameRecords(String name, Object expected, Object... values) {
    for (Object value : values) {
      assertThat(encodeRecords(name, value))
          .as("%s", value)
          .isEqualTo(encodeRecords(name, expected));
    }
  }

  private void assertRejected(String name, String reason, Object... values) {
    for (Object value : values) {
      assertThat(encode(name, value).getError()).as("%s", value).startsWith(name).contains(reason);
    }
  }

  private static InputMapping createMapping(String... fieldNames) {
    List<StreamSchema.Field> fields =
        Arrays.stream(fieldNames)
            .map(name -> new StreamSchema.Field(name, FieldType.STRING))
            .toList();
    return new InputMapping(
        new StreamSchema(1, "s", 1, fields, List.of(), "event_id", "event_time", List.of()));
  }
}
