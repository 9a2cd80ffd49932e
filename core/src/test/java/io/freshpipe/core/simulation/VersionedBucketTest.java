package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.base.runtime.VersionedObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure in a bucket that keeps deleted objects as noncurrent versions. */
class VersionedBucketTest {
  private final VersionedObjectStore store = new VersionedObjectStore();

  @AutoClose
  private final ErasureFixture cluster =
      new ErasureFixture(
          0, 3, 0, 3_600_000, 1 << 20, new ObjectStorage(store, 3000, true), null, _ -> {});

  @BeforeEach
  void writeUntilAVersionHasTheKey() {
    for (int step = 0; step < 3000 && listVersionsWithKey().isEmpty(); step++) {
      cluster.writePayments(1);
      cluster.runSeconds(1);
    }
    cluster.runSeconds(10);
    assertThat(listVersionsWithKey()).isNotEmpty();
  }

  @Test
  void completeErasureLeavesNoVersionWithTheKey() {
    cluster.eraseKey("card", ErasureFixture.CARD, true);
    runUntilComplete();

    assertThat(listVersionsWithKey()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void erasureWaitsWithTheStoresRefusal(boolean isLocked) {
    store.isLocked = isLocked;
    store.refusesListings = !isLocked;
    cluster.eraseKey("card", ErasureFixture.CARD, true);
    cluster.runSeconds(150);

    assertThat(cluster.isComplete()).isFalse();
    assertThat(cluster.test.readStatus(1).erasureWaitReason())
        .contains("noncurrent versions", isLocked ? "is locked" : "is denied");

    store.isLocked = false;
    store.refusesListings = false;
    runUntilComplete();
    assertThat(listVersionsWithKey()).isEmpty();
  }

  private void runUntilComplete() {
    for (int second = 0; second < 300 && !cluster.isComplete(); second++) {
      cluster.runSeconds(1);
    }
    assertThat(cluster.isComplete()).isTrue();
  }

  private List<String> listVersionsWithKey() {
    return store.deletedContents.keySet().stream()
        .filter(
            key ->
                new String(store.deletedContents.get(key), StandardCharsets.ISO_8859_1)
                    .contains(ErasureFixture.CARD))
        .toList();
  }
}
