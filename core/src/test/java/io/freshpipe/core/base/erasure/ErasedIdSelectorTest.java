package io.freshpipe.core.base.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordKind;
import io.freshpipe.protocol.record.RecordWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ErasedIdSelectorTest {
  private static final byte[] KEY = "c-17".getBytes(UTF_8);
  private static final byte[] EVENT_ID = "p-1".getBytes(UTF_8);
  private static final long EVENT_TIME = 1_800_000_000_001L;
  private static final long RETRY_TIME = EVENT_TIME + 5000;
  private static final long LATE_APPEND_TIME = EVENT_TIME + 3 * ErasedIdSelector.WINDOW_MILLIS;
  private static final Erasure ERASURE =
      new Erasure(
          0, "card", 1, Erasure.hashKey(1, KEY, 0, KEY.length), KEY.length, EVENT_TIME + 1000, 2);

  @Test
  void aliasThatARekeyAppendedAfterTheResendWindowSelectsTheId() {
    assertThat(selectEvents(LATE_APPEND_TIME + 1000))
        .flatMap(ErasedEvents::idHashes)
        .containsExactly(ERASURE.hashEventId("payments", EVENT_ID, 0, EVENT_ID.length));
  }

  @Test
  void aliasOfAReusedIdAfterTheRekeySelectsNoId() {
    assertThat(selectEvents(EVENT_TIME - 1000)).isEmpty();
  }

  /** Selects from an erased event and an alias with its id, appended at LATE_APPEND_TIME. */
  private static List<ErasedEvents> selectEvents(long rekeyedTime) {
    StreamSchema stream =
        new StreamSchema(
            1,
            "payments",
            86_400_000,
            List.of(new StreamSchema.Field("card", FieldType.STRING)),
            List.of(
                new StreamSchema.KeyBinding(1, "card", 0, EVENT_TIME - 2000, rekeyedTime, null)),
            "event_id",
            "event_time",
            List.of());
    Erasures erasures = Erasures.NONE.addErasures(List.of(ERASURE), 1);
    Catalog catalog =
        Catalog.EMPTY
            .withStreams(List.of(stream))
            .withErasures(
                erasures.withResendFilter(
                    erasures.getResendFilter().startCollection(erasures.lastId())));
    ErasedIdSelector selector = new ErasedIdSelector(catalog, LATE_APPEND_TIME + 2000);
    for (RecordCursor record :
        List.of(
            createRecord(RecordKind.EVENT, EVENT_TIME, EVENT_TIME),
            createRecord(RecordKind.RETRY_ALIAS, RETRY_TIME, LATE_APPEND_TIME))) {
      selector.addRecord(stream, 1, ByteBuffer.wrap(KEY), ByteBuffer.wrap(EVENT_ID), record, false);
    }
    return selector.selectEvents();
  }

  private static RecordCursor createRecord(RecordKind kind, long eventTime, long logAppendTime) {
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(EVENT_ID, eventTime);
    ByteWriter records = new ByteWriter();
    writer.writeRecord(1, 1, KEY, records);
    RecordBatch.Options options = new RecordBatch.Options();
    options.kind = kind;
    RecordCursor cursor = new RecordCursor();
    RecordBatch.create(0, 1, logAppendTime, false, options, records).resetCursor(cursor);
    assertThat(cursor.next()).isTrue();
    return cursor;
  }
}
