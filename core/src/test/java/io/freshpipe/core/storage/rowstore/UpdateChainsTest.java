package io.freshpipe.core.storage.rowstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class UpdateChainsTest {
  private static final int KEY_COUNT = 50;

  @AutoClose private final RowMemory memory = new RowMemory(1 << 30, 1 << 30);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void rangesKeepTheirBytesWhileChainsGrow() {
    record KeyRange(int keyIndex, UpdateChains.Range range) {}
    UpdateChains chains = new UpdateChains(memory);
    List<ByteWriter> expected = Stream.generate(ByteWriter::new).limit(KEY_COUNT).toList();
    List<KeyRange> ranges = new ArrayList<>();
    int[] startBytes = new int[KEY_COUNT];

    for (int step = 0; step < 20_000; step++) {
      int keyIndex = random.nextInt(1 + random.nextInt(KEY_COUNT));
      byte[] key = new byte[keyIndex];
      byte[] update = new byte[random.nextInt(random.nextInt(500) == 0 ? 200_000 : 60)];
      random.nextBytes(update);
      chains.appendUpdates(key, key.length, update, update.length);
      expected.get(keyIndex).writeRaw(update, 0, update.length);
      if (random.nextInt(10) == 0) {
        int keyNode = chains.findKeyNode(RowTable.hashKey(key, 0, key.length), key);
        ranges.add(new KeyRange(keyIndex, chains.getRange(keyNode, startBytes[keyIndex])));
        startBytes[keyIndex] = expected.get(keyIndex).getSize();
      }
    }

    for (KeyRange each : ranges) {
      byte[] chain = expected.get(each.keyIndex()).getArray();
      assertThat(readRange(each.range()))
          .isEqualTo(Arrays.copyOfRange(chain, each.range().startByte(), each.range().endByte()));
    }
    assertThat(chains.listSortedChains().stream().map(chain -> readRange(chain.updates())))
        .containsExactlyElementsOf(expected.stream().map(ByteWriter::toByteArray).toList());
  }

  private static byte[] readRange(UpdateChains.Range range) {
    UpdateChains.Reader reader = new UpdateChains.Reader();
    reader.selectRange(range);
    ByteWriter output = new ByteWriter();
    for (int size = reader.readChunk(); size > 0; size = reader.readChunk()) {
      output.writeRaw(reader.getChunk(), 0, size);
    }
    return output.toByteArray();
  }
}
