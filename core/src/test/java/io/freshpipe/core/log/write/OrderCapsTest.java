package io.freshpipe.core.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import org.junit.jupiter.api.Test;

class OrderCapsTest {
  @Test
  void keyFollowsOnlyItsOwnRecords() {
    OrderCaps caps = new OrderCaps();
    caps.advanceTo(1000);
    caps.raiseKeyCap(createRecord('a', 1089), 1090);
    caps.advanceTo(1010);
    assertThat(caps.selectCap(createRecord('a', 9000))).isEqualTo(1090);
    assertThat(caps.selectCap(createRecord('b', 9000))).isEqualTo(1010);

    caps.advanceTo(1005);
    assertThat(caps.selectCap(createRecord('b', 9000))).isEqualTo(1010);
  }

  private static RecordCursor createRecord(char key, long eventTime) {
    RecordWriter writer = new RecordWriter();
    ByteWriter output = new ByteWriter();
    writer.beginEvent(new byte[] {1}, eventTime);
    writer.writeRecord(1, 1, new byte[] {(byte) key}, output);
    RecordCursor cursor = new RecordCursor();
    cursor.reset(output.getArray(), 0, output.getSize());
    cursor.next();
    return cursor;
  }
}
