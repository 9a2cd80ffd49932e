package io.freshpipe.core.base.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.FieldValues;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InvalidRecordEraserTest {
  private static final StreamSchema STREAM =
      new StreamSchema(
          1,
          "payments",
          1000,
          List.of(
              new StreamSchema.Field("card_id", FieldType.STRING),
              new StreamSchema.Field("merchant.id", FieldType.LONG),
              new StreamSchema.Field("amount", FieldType.LONG)),
          List.of(
              new StreamSchema.KeyBinding(1, "card", 0),
              new StreamSchema.KeyBinding(2, "merchant", 1)),
          "event_id",
          "event_time",
          List.of());
  private static final Erasures ERASURES =
      Erasures.NONE.addErasures(
          List.of(
              createErasure("c-1"),
              createErasure("4711"),
              createErasure("card-10000"),
              createErasure("j\u00e9="),
              createErasure("merchant", "1250"),
              createErasure("merchant", "4111111111111111")),
          1);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"card_id":"card-100001","merchant":{"id":77},"amount":1250,"tip":1250} |
          {"card_id":"1250","merchant.id":"c-1"}                                  |
          {"card_id":"card-10000","amount":"x"}        | {"card_id":"**********","amount":"x"}
          {"CardId":"j\\u00e9\\u003d"}                 | {"CardId":"*************"}
          {"merchant":{"id":1.25e3},"amount":1250}     | {"merchant":{"id":"****"},"amount":1250}
          [{"merchant.id":"01250"},{"card_id":["c-1"]}] | [{"merchant.id":"*****"},{"card_id":["***"]}]
          {"shop":1250,"url":"/c-1/","c-1":"c-17"}     | {"shop":"**","url":"*****","***":"c-17"}
          {"amount":1250,,"card_id":"j\\u00e9="        | {"amount":1250,,"card_id":"********"
          {"card_id":"card-10000                       | {"card_id":"**********
          {"card_id":"c-1  ","merchant.id":" 01250"}   | {"card_id":"*****","merchant.id":"******"}
          {"merchant.id":7,"old":4.111111111111111E15} | {"merchant.id":7,"old":"******************"}
          {"merchant.id":"1250,0"}                     | {"merchant.id":"******"}
          {"merchant.id":-1250,"card_id":"c-1-2","event_time":"1250-01-01"} |
          {"merchant.id":7,"old":{"merchant":{"id":1250}}} | {"merchant.id":7,"old":{"merchant":{"id":"**"}}}
          {"merchant.id":7,"pan":4111111111111111}     | {"merchant.id":7,"pan":"**************"}
          {"card_id":4711.0,"amount":4711}             | {"card_id":"****","amount":4711}
          {"card_id":4.711e3}                          | {"card_id":"*****"}
          {"card_id":47110.0}                          |
          {"card_id":"c-1,"amount":5}                  | {"card_id":"****"amount":5}
          {"card_id":"c-1\\ud800"}                     | {"card_id":"*********"}
          {"event_time":"card-10000"}                  | {"event_time":"**********"}
          c-1,c-17,card-100001,card-10000              | ***,c-17,card-100001,**********
          """)
  void masksKeyFieldsAndWholeWordsOutsideTheFields(String value, String expected) {
    byte[] erased = eraseValue(value.getBytes(UTF_8), "reason", Long.MAX_VALUE);
    assertThat(erased).asString(UTF_8).isEqualTo(expected == null ? value : expected);
    assertThat(eraseValue(erased, "reason", Long.MAX_VALUE)).isEqualTo(erased);
  }

  @ParameterizedTest
  @ValueSource(strings = {"4111111111111111   ", "4111111111111111,0"})
  void reasonLosesTheKeyOfARefusedValue(String key) {
    byte[] value = "{\"merchant.id\":\"%s\"}".formatted(key).getBytes(UTF_8);
    FieldValues erased = eraseRecord(value, "is '4111111111111111...'", Long.MAX_VALUE);
    assertThat(erased.getStringArray(RejectedFormat.REASON_FIELD))
        .asString(UTF_8)
        .doesNotContain("4111");
  }

  @ParameterizedTest
  @CsvSource({"1020, false", "1021, true"})
  void keyFieldAboveTheLengthLimitIsSearched(int paddingLength, boolean isMasked) {
    byte[] value = "{\"card_id\":\"c-1 %s\"}".formatted("x".repeat(paddingLength)).getBytes(UTF_8);
    String erased = new String(eraseValue(value, "reason", Long.MAX_VALUE), UTF_8);
    assertThat(erased.contains("c-1")).isEqualTo(!isMasked);
  }

  @Test
  void largeValueWithRecordedPropertiesLosesTheKeysOfUnknownProperties() {
    String template =
        "{'card_id':'card-100001','amount':1250,'first':'%s','note':'%s','last':'%s','other':'card-100002','merchant.id':7}"
            .replace('\'', '"');
    String note = "x".repeat(RejectedFormat.CHUNK_BYTES);
    byte[] value = template.formatted("c-1", note, "card-10000").getBytes(UTF_8);
    String reason =
        RejectedFormat.appendProperties(
            "reason", "{\"card_id\":\"card-100001\",\"amount\":1250,\"merchant.id\":7}");
    FieldValues last = createChunk(value, reason, RejectedFormat.CHUNK_BYTES);
    InvalidRecordEraser eraser = new InvalidRecordEraser(ERASURES, STREAM, Long.MAX_VALUE);

    String erased =
        new String(copyChunk(eraser.eraseRecord(createChunk(value, reason, 0), last)), UTF_8)
            + new String(copyChunk(eraser.eraseRecord(last)), UTF_8);

    assertThat(erased.replace(note, "")).isEqualTo(template.formatted("***", "", "**********"));
  }

  @Test
  void withoutASearchOnlyKeyFieldsAreMasked() {
    byte[] value = "{\"card_id\":\"c-1\",\"url\":\"c-1\"".getBytes(UTF_8);
    assertThat(eraseValue(value, "reason", InvalidRecordEraser.NO_SEARCH))
        .asString(UTF_8)
        .isEqualTo("{\"card_id\":\"***\",\"url\":\"c-1\"");
  }

  @Test
  void binaryValueIsMaskedByItsRecordedProperties() {
    byte[] value = "\0\0\0\0\1card-100001".getBytes(UTF_8);
    String otherKeys = RejectedFormat.appendProperties("reason", "{\"card_id\":\"card-100001\"}");
    assertThat(eraseValue(value, otherKeys, Long.MAX_VALUE)).isEqualTo(value);

    String erasedKey = RejectedFormat.appendProperties("has 1250", "{\"merchant.id\":1250}");
    FieldValues erased = eraseRecord(value, erasedKey, InvalidRecordEraser.NO_SEARCH);
    assertThat(erased.getStringArray(RejectedFormat.CHUNK_FIELD)).containsOnly('*');
    assertThat(erased.getStringArray(RejectedFormat.REASON_FIELD))
        .asString(UTF_8)
        .isEqualTo("has *");
  }

  @Test
  void binaryValueLosesKeysOutsideItsRecordedProperties() {
    String reason =
        RejectedFormat.appendProperties(
            "reason",
            "{'card_id':'card-100001','merchant.id':7,'amount':4111111111111111}"
                .replace('\'', '"'));
    ByteWriter value = new ByteWriter();
    value.writeRaw(new byte[] {0, 0, 0, 0, 1}, 0, 5);
    value.writeString("card-100001");
    value.writeSignedVarLong(4111111111111111L);
    ByteWriter expected = new ByteWriter();
    expected.writeRaw(value.getArray(), 0, value.getSize());
    List.of("c-1", "c-17", "card-10000").forEach(value::writeString);
    List.of("***", "c-17", "**********").forEach(expected::writeString);
    value.writeVarLong(4111111111111111L);
    expected.writeRaw("********".getBytes(UTF_8), 0, 8);

    assertThat(eraseValue(value.toByteArray(), reason, Long.MAX_VALUE))
        .isEqualTo(expected.toByteArray());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "old_card":"c-1"                  | true
          "before":{"merchant":{"id":1250}} | true
          "old_card":"card-100001"          | false
          "tip":1250                        | false
          """)
  void binaryValueIsMaskedByItsUnknownProperties(String property, boolean isMasked) {
    byte[] value = "\0\0\0\0\1card-100001".getBytes(UTF_8);
    String reason =
        RejectedFormat.appendProperties(
            "reason", "{\"card_id\":\"card-100001\",\"merchant.id\":7,%s}".formatted(property));
    assertThat(eraseValue(value, reason, Long.MAX_VALUE))
        .isEqualTo(isMasked ? "*".repeat(value.length).getBytes(UTF_8) : value);
  }

  @Test
  void undecodedBinaryValueLosesLongKeysAnywhereAndAsVarints() {
    ByteWriter value = new ByteWriter();
    byte[] text = "\0\0\0\0\1xcard-10000y,c-1,c-17,".getBytes(UTF_8);
    value.writeRaw(text, 0, text.length);
    value.writeSignedVarLong(4111111111111111L);
    assertThat(eraseValue(value.toByteArray(), "reason", Long.MAX_VALUE))
        .asString(UTF_8)
        .isEqualTo("\0\0\0\0\1x**********y,***,c-17,********");
  }

  @Test
  void storedErasureKeepsItsFormat() throws IOException {
    MemoryObjectStore store = new MemoryObjectStore();
    StoredErasures.writeErasure(store, createErasure("c-1"));
    assertThat(HexFormat.of().formatHex(store.readObject("erasures/2-0000000000000003")))
        .endsWith("046361726401000000000000007c8888db1fc9ca0c03020300000000000000");
  }

  @Test
  void storedEventsKeepTheirFormat() throws IOException {
    MemoryObjectStore store = new MemoryObjectStore();
    Erasure erasure = createErasure("c-1");
    long idHash = erasure.hashEventId("payments", "e-1".getBytes(UTF_8), 0, 3);
    StoredErasures.writeEvents(
        store,
        Erasures.NONE.addErasures(List.of(erasure), 4),
        List.of(new ErasedEvents(4, 5, List.of(idHash))));
    String key = StoredErasures.listEventsKeys(store).get("erasures/2-0000000000000003").getFirst();
    assertThat(HexFormat.of().formatHex(store.readObject(key))).endsWith("0501a02b6f825bf9bade");
    assertThat(StoredErasures.readEvents(store, key))
        .isEqualTo(new ErasedEvents(0, 5, List.of(idHash)));
  }

  @Test
  void storedEventsKeepTheTimesOfTheirIds() throws IOException {
    MemoryObjectStore store = new MemoryObjectStore();
    ErasedEvents events =
        new ErasedEvents(0, 5, List.of(1L, 2L), 0, List.of(0L, 7L), List.of(5L, 4L));
    StoredErasures.writeEvents(store, createErasure("c-1"), events);
    String key = StoredErasures.listEventsKeys(store).get("erasures/2-0000000000000003").getFirst();
    assertThat(HexFormat.of().formatHex(store.readObject(key)))
        .endsWith("020000000000000000070504");
    assertThat(StoredErasures.readEvents(store, key)).isEqualTo(events);
  }

  @Test
  void maskedAliasKeepsItsFormatAndFollowsItsKeyThroughSplits() {
    byte[] key = "c-1".getBytes(UTF_8);
    RecordWriter writer = new RecordWriter();
    writer.beginEvent("e-1".getBytes(UTF_8), 5);
    ByteWriter record = new ByteWriter();
    writer.writeRecord(1, 2, key, record);
    Erasures erasures = Erasures.NONE.addErasures(List.of(createErasure("c-1")), 1);
    for (int count = 3; count <= ClusterMetadata.MAX_PARTITION_COUNT; count *= 2) {
      RecordCursor masked =
          new MaskedAliases(erasures, count)
              .maskRecord(RecordCursor.openRecord(record.toByteArray()));
      byte[] maskedKey =
          Arrays.copyOfRange(
              masked.getArray(),
              masked.getKeyStart(),
              masked.getKeyStart() + masked.getKeyLength());
      assertThat(HexFormat.of().formatHex(maskedKey))
          .isEqualTo(
              "ff%08x0ccac91fdb88887c".formatted(Partitioner.computePartition(2, key, 98_304)));
      assertThat(masked.decodeEventId()).isEqualTo("05a3f3cd3d36b3bb");
      assertThat(Partitioner.computePartition(2, maskedKey, count))
          .isEqualTo(Partitioner.computePartition(2, key, count));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          x c-         | 1 y       | x *** y
          x c-1        | 7 y       | x c-17 y
          xcard-1      | 0000y     | x**********y
          "j\\u00      | e9="      | "********"
          {"a":4111111 | 111111111 | {"a":****************
          """)
  void searchesAcrossTwoChunks(String firstEnd, String second, String expected) {
    byte[] value =
        (" ".repeat(RejectedFormat.CHUNK_BYTES - firstEnd.length()) + firstEnd + second)
            .getBytes(UTF_8);
    FieldValues last = createChunk(value, "", RejectedFormat.CHUNK_BYTES);
    InvalidRecordEraser eraser = new InvalidRecordEraser(ERASURES, STREAM, Long.MAX_VALUE);
    String erased =
        new String(copyChunk(eraser.eraseRecord(createChunk(value, "", 0), last)), UTF_8)
            + new String(copyChunk(eraser.eraseRecord(last)), UTF_8);
    assertThat(erased.strip()).isEqualTo(expected);
  }

  @Test
  void overwritesTheEdgesOfAChunkWithoutItsNeighbors() {
    byte[] value = "x".repeat(3 * RejectedFormat.CHUNK_BYTES).getBytes(UTF_8);
    FieldValues erased =
        new InvalidRecordEraser(ERASURES, STREAM, Long.MAX_VALUE)
            .eraseRecord(createChunk(value, "", RejectedFormat.CHUNK_BYTES));
    // The longest key has 16 bytes, and an escape 6.
    assertThat(new String(copyChunk(erased), UTF_8)).matches("\\*{97}x+\\*{97}");
  }

  private static byte[] eraseValue(byte[] value, String reason, long maxSearchedTime) {
    return copyChunk(eraseRecord(value, reason, maxSearchedTime));
  }

  private static byte[] copyChunk(FieldValues erased) {
    int start = erased.getStringStart(RejectedFormat.CHUNK_FIELD);
    return Arrays.copyOfRange(
        erased.getStringArray(RejectedFormat.CHUNK_FIELD),
        start,
        start + erased.getStringLength(RejectedFormat.CHUNK_FIELD));
  }

  private static FieldValues eraseRecord(byte[] value, String reason, long maxSearchedTime) {
    return new InvalidRecordEraser(ERASURES, STREAM, maxSearchedTime)
        .eraseRecord(createChunk(value, reason, 0));
  }

  private static FieldValues createChunk(byte[] value, String reason, int start) {
    RecordWriter writer = new RecordWriter();
    RejectedFormat.beginChunk(writer, new RejectedRecord(1, "client", reason, value), 0, start, 1);
    ByteWriter record = new ByteWriter();
    writer.writeRecord(1, RejectedFormat.ENTITY_ID, new byte[1], record);
    return RecordCursor.openRecord(record.toByteArray());
  }

  private static Erasure createErasure(String key) {
    return createErasure("card", key);
  }

  private static Erasure createErasure(String entity, String key) {
    byte[] bytes = key.getBytes(UTF_8);
    return new Erasure(
        0, entity, 1, Erasure.hashKey(1, bytes, 0, bytes.length), bytes.length, 2, 3);
  }
}
