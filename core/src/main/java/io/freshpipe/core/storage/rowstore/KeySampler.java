package io.freshpipe.core.storage.rowstore;

import io.freshpipe.protocol.catalog.ViewDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Lists some keys that have rows, without I/O. */
public final class KeySampler {
  private static final int MAX_STORE_COUNT = 64;
  private static final int BLOCKS_PER_STORE = 32;
  private static final int KEYS_PER_BLOCK = 2;

  /** A key that has a row in the active version of {@code view}. */
  public record ViewKey(String view, String key) {}

  private KeySampler() {}

  static List<ViewKey> sampleKeys(Collection<LiveRows> stores) {
    List<ViewKey> keys = new ArrayList<>();
    stores.stream()
        .filter(store -> store.isActive() && store.getBase().isResident())
        .filter(store -> store.getProgram().getDefinition().groupBy().isEmpty())
        .limit(MAX_STORE_COUNT)
        .forEach(store -> addKeys(store.getProgram().getDefinition(), store.getBase(), keys));
    return keys;
  }

  /** The first keys of a base may be untypical, such as those of a retired format. */
  private static void addKeys(ViewDefinition view, RowBase base, List<ViewKey> keys) {
    BlockTable blocks = base.getLeaves();
    int blockCount = blocks == null ? 0 : blocks.getBlockCount();
    int stride = Math.ceilDiv(blockCount, BLOCKS_PER_STORE);
    for (int block = stride / 2; blocks != null && block < blockCount; block += stride) {
      BlockCursor row = readBlock(base, blocks, block);
      for (int i = 0; i < KEYS_PER_BLOCK && row.nextRow(); i++) {
        keys.add(
            new ViewKey(
                view.name(),
                new String(row.array, row.keyStart, row.keyLength, StandardCharsets.UTF_8)));
      }
    }
  }

  private static BlockCursor readBlock(RowBase base, BlockTable blocks, int block) {
    try {
      return base.readBlock(blocks, block);
    } catch (IOException e) {
      throw new UncheckedIOException("a resident base needs no I/O", e);
    }
  }
}
