package io.freshpipe.core.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.control.ClusterMetadata;
import io.freshpipe.core.objects.StoredErasures;
import io.freshpipe.core.runtime.MemoryObjectStore;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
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

class InvalidRecordEraserTest {
  @Test
  void masksLongKeysAnywhereAndShortKeysAsWords() {
    Erasures erasures =
        Erasures.NONE.addErasures(List.of(createErasure("c-1"), createErasure("41114111")), 1);
    RecordWriter writer = new RecordWriter();
    RejectedFormat.beginChunk(
        writer,
        new RejectedRecord(1, "client", "reason", "c-1,c-17,x41114111y".getBytes(UTF_8)),
        0,
        0,
        1);
    ByteWriter record = new ByteWriter();
    writer.writeRecord(1, RejectedFormat.ENTITY_ID, new byte[1], record);
    FieldValues erased =
        new InvalidRecordEraser(erasures)
            .eraseRecord(RecordCursor.openRecord(record.toByteArray()));
    assertThat(erased.getStringArray(RejectedFormat.CHUNK_FIELD))
        .asString(UTF_8)
        .isEqualTo("***,c-17,x********y");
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

  private static Erasure createErasure(String key) {
    return new Erasure(
        0, "card", 1, Erasure.hashKey(1, key.getBytes(UTF_8), 0, key.length()), key.length(), 2, 3);
  }
}
