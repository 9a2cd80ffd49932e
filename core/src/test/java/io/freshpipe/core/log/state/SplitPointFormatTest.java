package io.freshpipe.core.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.split.SplitPoint;
import io.freshpipe.core.consensus.raft.LogEntry;
import io.freshpipe.core.consensus.raft.LogSnapshot;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitPointFormatTest {
  @Test
  void snapshotOfTheFirstReleaseWithSplitsStaysReadable() {
    LogSnapshot snapshot =
        LogSnapshot.createFounding(
            List.of(1, 2, 3), 1, HexFormat.of().parseHex("0105090406070401020509"));

    assertThat(SnapshotStateCodec.decodeSplitPoint(snapshot))
        .isEqualTo(new SplitPoint(7, 4, true, 2, 5, 9));
    assertThat(LogEntry.Kind.SPLIT.getCode()).isEqualTo(5);
  }
}
