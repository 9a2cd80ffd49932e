package io.freshpipe.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import org.junit.jupiter.api.Test;

class OrderCapsTest {
  @Test
  void keyFollowsItsOwnRecordsAndAllOfEarlierTerms() {
    OrderCaps caps = new OrderCaps();
    caps.startEntry(1, 0, 1000);
    caps.raiseKeyCap(createRecord('a', 1189), 1090);
    caps.startEntry(1, 1090, 1010);
    assertThat(caps.selectSourceTime(createRecord('a', 9000))).isEqualTo(1090);
    assertThat(caps.selectSourceTime(createRecord('b', 9000))).isEqualTo(1010);

    caps.startEntry(1, 1090, 1005);
    assertThat(caps.selectSourceTime(createRecord('b', 9000))).isEqualTo(1010);

    caps.startEntry(3, 1090, 1020);
    assertThat(caps.selectSourceTime(createRecord('b', 9000))).isEqualTo(1090);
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
