package io.freshpipe.core.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordBatch;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SortedRunTest {
  /** A zero must sort after the end of a key, and a negative byte after a positive one. */
  private static final byte[] KEY_BYTES = {0, 0, 0, 1, (byte) 0x80, (byte) 0xFF};

  @Test
  void ordersByUnsignedKeyBytesThenOffset() {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> keys = new ArrayList<>();
    ByteWriter records = new ByteWriter();
    RecordWriter writer = new RecordWriter();
    for (int i = 0; i < 20_000; i++) {
      byte[] key = new byte[random.nextInt(14)];
      for (int position = 0; position < key.length; position++) {
        key[position] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
      }
      keys.add(key);
      writer.beginEvent(new byte[] {1}, i);
      writer.writeRecord(1, 1, key, records);
    }
    RecordBatch batch = RecordBatch.create(1, keys.size(), 0, false, records);
    SortedRun run = new SortedRun();
    RecordCursor cursor = new RecordCursor();
    batch.resetCursor(cursor);
    for (long offset = 1; cursor.next(); offset++) {
      run.addRecord(cursor, offset, false);
    }

    List<Long> offsets = new ArrayList<>();
    while (run.next()) {
      assertThat(run.getTimeMillis()).isEqualTo(run.getOffset() - 1);
      offsets.add(run.getOffset());
    }

    assertThat(offsets)
        .isEqualTo(
            LongStream.rangeClosed(1, keys.size())
                .boxed()
                .sorted(
                    (left, right) ->
                        Arrays.compareUnsigned(
                            keys.get(left.intValue() - 1), keys.get(right.intValue() - 1)))
                .toList());
  }
}
