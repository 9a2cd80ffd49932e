package io.freshpipe.core.rowstore;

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
  private static final int KEYS_PER_STORE = 64;

  /** A key that has a row in the active version of {@code view}. */
  public record ViewKey(String view, String key) {}

  private KeySampler() {}

  static List<ViewKey> sampleKeys(Collection<LiveRows> stores) {
    List<ViewKey> keys = new ArrayList<>();
    stores.stream()
        .filter(store -> store.isActive() && store.getBase().isResident())
        .filter(store -> store.getProgram().getDefinition().groupBy().isEmpty())
        .limit(MAX_STORE_COUNT)
        .forEach(store -> addFirstKeys(store.getProgram().getDefinition(), store.getBase(), keys));
    return keys;
  }

  private static void addFirstKeys(ViewDefinition view, RowBase base, List<ViewKey> keys) {
    try (BaseScanner scanner = new BaseScanner(base)) {
      BlockCursor row = scanner.row;
      for (int i = 0; i < KEYS_PER_STORE && scanner.nextRow(); i++) {
        keys.add(
            new ViewKey(
                view.name(),
                new String(row.array, row.keyStart, row.keyLength, StandardCharsets.UTF_8)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("a resident base needs no I/O", e);
    }
  }
}
