package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A record as the tests' model holds it. A field is a String, Long, Double, Boolean or null. */
record TestEvent(
    int streamId, int entityId, String key, String eventId, long time, List<Object> fields) {
  static TestEvent create(String key, String eventId, long time, Object... fields) {
    return new TestEvent(1, 1, key, eventId, time, Arrays.asList(fields));
  }

  /** Creates an event with skewed keys, a varying field count, and every type of value. */
  static TestEvent createRandom(RandomGenerator random, long time) {
    String key = random.nextBoolean() ? "hot" : "ké-" + random.nextInt(3000);
    List<Object> fields =
        Arrays.asList(
            key,
            random.nextInt(9) == 0 ? null : random.nextLong() >> random.nextInt(64),
            random.nextInt(9) == 0 ? null : "v".repeat(random.nextInt(4)),
            random.nextBoolean(),
            random.nextInt(9) == 0 ? Double.NaN : random.nextGaussian(),
            random.nextInt(2000) == 0 ? "rare".repeat(random.nextInt(50_000)) : null);
    int fieldCount = fields.getLast() != null ? 6 : random.nextInt(3, 6);
    return new TestEvent(
        1 + random.nextInt(2),
        1 + random.nextInt(2),
        key,
        Long.toHexString(random.nextLong()),
        time - (random.nextInt(20) == 0 ? random.nextInt(10_000_000) : 0),
        new ArrayList<>(fields.subList(0, fieldCount)));
  }

  static ByteWriter encodeAll(List<TestEvent> events) {
    ByteWriter output = new ByteWriter();
    RecordWriter writer = new RecordWriter();
    for (TestEvent event : events) {
      writer.beginEvent(event.eventId.getBytes(StandardCharsets.UTF_8), event.time);
      for (Object field : event.fields) {
        switch (field) {
          case null -> writer.addNull();
          case Long value -> writer.addLong(value);
          case Double value -> writer.addDouble(value);
          case Boolean value -> writer.addBoolean(value);
          default -> writer.addString((String) field);
        }
      }
      writer.writeRecord(
          event.streamId, event.entityId, event.key.getBytes(StandardCharsets.UTF_8), output);
    }
    return output;
  }

  Object getField(int index) {
    return index < fields.size() ? fields.get(index) : null;
  }
}
