package io.freshpipe.core.storage.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ObjectManifestTest {
  private static final int MAX_OFFSET = 60;

  @Test
  void keepsEveryOffsetAndNoRedundantObject() {
    SplittableRandom random = new SplittableRandom(1);
    ObjectManifest manifest = ObjectManifest.EMPTY;
    for (int sequence = 0; sequence < 20_000; sequence++) {
      long firstOffset = random.nextLong(1, Math.min(MAX_OFFSET, manifest.getLastOffset() + 2));
      long lastOffset = firstOffset + random.nextInt(12);
      if (lastOffset <= manifest.getLastOffset()
          && manifest.findReplaced(firstOffset, lastOffset).isEmpty()) {
        continue;
      }
      long expectedCount = Math.max(lastOffset, manifest.getLastOffset());
      StoredObject added =
          new StoredObject(HistoryId.INITIAL, 1, sequence, firstOffset, lastOffset, 1, 0, 0);
      manifest = manifest.withObject(added);
      assertThat(manifest.containsObject(added)).isTrue();
      assertThat(manifest.objects())
          .isSortedAccordingTo(Comparator.comparingLong(StoredObject::lastOffset));
      assertThat(countOffsetsWithout(manifest, null)).isEqualTo(expectedCount);
      for (StoredObject object : manifest.objects()) {
        assertThat(countOffsetsWithout(manifest, object)).isLessThan(expectedCount);
      }
    }
  }

  @Test
  void metadataVersionIsAnOptionalLastField() throws IOException {
    ObjectStore store = new MemoryObjectStore();
    ObjectKey key = new ObjectKey(ObjectKey.Kind.MANIFESTS, 0, HistoryId.INITIAL, 1, 1, 0);
    store.writeObject(key.format(), Envelope.encodeContents(writer -> writer.writeByte(0)));
    assertThat(ObjectManifest.readMetadataVersion(store, key)).isZero();

    ObjectManifest.EMPTY.writeObject(store, key, 7);
    assertThat(store.readObject(key.format())).endsWith(2, 0, 7);
    assertThat(ObjectManifest.readMetadataVersion(store, key)).isEqualTo(7);
  }

  private static long countOffsetsWithout(ObjectManifest manifest, StoredObject omitted) {
    BitSet offsets = new BitSet();
    manifest.objects().stream()
        .filter(object -> !object.equals(omitted))
        .forEach(object -> offsets.set((int) object.firstOffset(), (int) object.lastOffset() + 1));
    return offsets.cardinality();
  }
}
