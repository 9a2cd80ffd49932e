package io.freshpipe.core.serving.indexnode;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.serving.index.ErasedRowSource;
import io.freshpipe.core.serving.index.UpdateBatchPool;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedFormatTest {
  @Test
  void erasedRowRequestIsMessageSeven() {
    ErasedRowSource.Query query =
        new ErasedRowSource.Query(3, new byte[] {4}, new byte[] {5, 6}, 300, 9, -2);
    assertEncoding(
        new FeedMessage.ErasedRowRequest(1, 2, query), "07010203" + "0104" + "020506" + "ac020903");
  }

  @Test
  void erasedRowIsMessageEight() {
    assertEncoding(new FeedMessage.ErasedRow(1, 2, new byte[] {3, 4}), "080102" + "020304");
  }

  @Test
  void batchHasTheMinPartitionCountAfterTheLeader() {
    FeedMessage.Position position =
        new FeedMessage.Position(new IndexedWatermark(4, new Watermark(5, 6, 7)), 8);
    FeedMessage.Batch batch =
        new FeedMessage.Batch(position, new Watermark(6, 8, 10), 9, 10, 11, List.of(), List.of());
    assertEncoding(
        new FeedMessage.Delivery(1, 2, 3, batch),
        "06010203" + "01" + "0405060708" + "020406" + "090a0b" + "0000");
  }

  private static void assertEncoding(FeedMessage message, String expectedHex) {
    ByteWriter writer = new ByteWriter();
    FeedMessageCodec.writeMessage(message, writer);
    ByteReader reader = new ByteReader(HexFormat.of().parseHex(expectedHex));

    assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo(expectedHex);
    assertThat(FeedMessageCodec.readMessage(reader, new UpdateBatchPool()))
        .usingRecursiveComparison()
        .isEqualTo(message);
  }
}
