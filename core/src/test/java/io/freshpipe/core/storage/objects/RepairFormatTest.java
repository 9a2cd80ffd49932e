package io.freshpipe.core.storage.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RepairFormatTest {
  private static final String KEY = "repairs/7/3-0000000000000009-4-5-20";
  private static final String CONTENTS_HEX =
      "0131593e3a000000002603090000000000000001020a141e286403090000000000000004050a"
          + "141f2964780201010210";
  private static final ObjectRepair REPAIR =
      new ObjectRepair(
          new StoredObject(new HistoryId(3, 9), 1, 2, 10, 20, 30, 40, 50),
          new StoredObject(new HistoryId(3, 9), 4, 5, 10, 20, 31, 41, 50),
          60,
          Map.of(2, 8L, 1, -1L),
          null);

  private final MemoryObjectStore store = new MemoryObjectStore();

  @Test
  void repairKeepsItsKeyAndEncoding() throws IOException {
    REPAIR.writeObject(store, 7);

    assertThat(HexFormat.of().formatHex(store.readObject(KEY))).isEqualTo(CONTENTS_HEX);
  }

  @Test
  void scopeFollowsTheFieldsThatTheEarlierReleaseReads() throws IOException {
    ObjectRepair repair =
        new ObjectRepair(
            REPAIR.damaged(),
            REPAIR.replacement(),
            REPAIR.timeMillis(),
            REPAIR.horizonsByStreamId(),
            new ObjectRepair.Scope(List.of(new HistoryId(3, 9)), 8, List.of(1, 5)));
    repair.writeObject(store, 7);
    assertThat(HexFormat.of().formatHex(store.readObject(KEY)))
        .endsWith(CONTENTS_HEX.substring(20) + "01030900000000000000" + "08" + "020105");
    assertThat(ObjectRepair.readRepairs(store, 7)).containsExactly(repair);
  }

  @Test
  void storedRepairStaysReadable() throws IOException {
    store.writeObject(KEY, HexFormat.of().parseHex(CONTENTS_HEX));

    assertThat(ObjectRepair.readRepairs(store, 7)).containsExactly(REPAIR);
  }
}
