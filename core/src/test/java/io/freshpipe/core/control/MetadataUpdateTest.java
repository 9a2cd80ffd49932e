package io.freshpipe.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetadataUpdateTest {
  @Test
  void updateHoldsAtMostOneCatalog() {
    MetadataStore store = new MetadataStore(new TestCluster(3, 3, 1).initialMetadata);
    for (int change = 0; change < 2; change++) {
      store.applyDelta(
          new MetadataDelta(
              store.getVersion() + 1, List.of(), Map.of(), Catalog.EMPTY, Map.of(), null));
    }

    assertThat(store.createUpdate(store.getVersion() - 1))
        .isInstanceOf(ControlMessage.Deltas.class);
    assertThat(store.createUpdate(store.getVersion() - 2))
        .isEqualTo(new ControlMessage.Snapshot(store.getMetadata()));
  }
}
