package io.freshpipe.core.storage.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.VersionedObjectStore;
import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.protocol.message.ClusterHistory;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CollectionTaskTest {
  private static final HistoryId OWN_ID = new HistoryId(5, 1);
  private static final HistoryId OTHER_ID = new HistoryId(5, 2);
  private static final long TERM = 4;

  private final VersionedObjectStore store = new VersionedObjectStore();

  @Test
  void keepsUncommittedUploadOfLaterTerm() throws IOException {
    StoredObject later = uploadSegment(OWN_ID, TERM + 1);
    uploadSegment(OWN_ID, TERM);
    uploadSegment(OWN_ID, TERM - 1);

    assertThat(collectAndList("segments")).containsExactly(later.formatKey(0));
  }

  @Test
  void keepsUploadOfOtherClusterUntilItsManifestIsDeleted() throws IOException {
    ObjectKey manifestKey = storeManifest(OTHER_ID, 0, 0);
    StoredObject uncommitted = uploadSegment(OTHER_ID, 1);
    assertThat(collectAndList("segments")).containsExactly(uncommitted.formatKey(0));

    store.deleteObject(manifestKey.format());
    assertThat(collectAndList("segments")).isEmpty();
  }

  @Test
  void keepsOwnReplacedSegmentThatTheManifestOfOtherClusterNames() throws IOException {
    StoredObject shared = uploadSegment(OWN_ID, TERM - 1);
    ObjectKey manifestKey = new ObjectKey(ObjectKey.Kind.MANIFESTS, 0, OTHER_ID, 1, 1, 1);
    new ObjectManifest(List.of(shared)).writeObject(store, manifestKey, 0);
    assertThat(collectAndList("segments")).containsExactly(shared.formatKey(0));

    store.deleteObject(manifestKey.format());
    assertThat(collectAndList("segments")).isEmpty();
  }

  @Test
  void keepsTailUntilManifestsOfAllItsPartitionsHaveItsRecords() throws IOException {
    ObjectKey key = new ObjectKey(ObjectKey.Kind.TAILS, 0, OWN_ID, 1, 1, 0);
    store.writeObject(
        key.format(),
        LogTail.encodeTail(
            List.of(
                new LogTail.Input(0, 0, 0, 1, List.of()),
                new LogTail.Input(1, 0, 2, 1, List.of()))));
    storeManifest(OWN_ID, 1, 1);
    storeManifest(OTHER_ID, 1, 2);
    assertThat(collectAndList("tails")).containsExactly(key.format());

    storeManifest(OWN_ID, 1, 2);
    assertThat(collectAndList("tails")).isEmpty();
  }

  @Test
  void keepsTheVersionOfANeededSegmentThatWasDeletedByMistake() throws IOException {
    StoredObject needed = uploadSegment(OWN_ID, TERM - 1);
    uploadSegment(OWN_ID, TERM - 2);
    ObjectKey pinKey = new ObjectKey(ObjectKey.Kind.PINS, 0, OTHER_ID, 1, 1, 1);
    new ObjectManifest(List.of(needed)).writeObject(store, pinKey, 0);
    store.deleteObject(needed.formatKey(0));
    assertThat(collectAndList("segments")).isEmpty();
    assertThat(store.deletedContents).containsOnlyKeys(needed.formatKey(0));

    store.deleteObject(pinKey.format());
    collectAndList("segments");
    assertThat(store.listNoncurrentVersions("segments")).isEmpty();
  }

  @Test
  void ignoresObjectsOfOtherPrograms() throws IOException {
    store.writeObject("segments/0/notes.txt", new byte[1]);

    assertThat(collectAndList("segments")).containsExactly("segments/0/notes.txt");
  }

  private StoredObject uploadSegment(HistoryId owner, long term) throws IOException {
    StoredObject object = new StoredObject(owner, term, 1, 1, 1, 1, 0, 0);
    store.writeObject(object.formatKey(0), new byte[1]);
    return object;
  }

  private ObjectKey storeManifest(HistoryId owner, int partition, long lastOffset)
      throws IOException {
    ObjectKey key =
        new ObjectKey(ObjectKey.Kind.MANIFESTS, partition, owner, TERM, lastOffset, lastOffset);
    ObjectManifest.EMPTY.writeObject(store, key, 0);
    return key;
  }

  private List<String> collectAndList(String directory) throws IOException {
    ObjectKey ownKey = storeManifest(OWN_ID, 0, 0);
    Set<ObjectKey> expiredKeys = Set.of();
    for (int pass = 0; pass < 2; pass++) {
      expiredKeys =
          SlicedTask.runToCompletion(
                  new CollectionTask(
                      store,
                      ownKey,
                      ObjectManifest.EMPTY,
                      ClusterHistory.INITIAL.withId(OWN_ID, false),
                      expiredKeys,
                      PartitionSplit.createInitial(2),
                      /* deletesVersions= */ true))
              .unusedKeys();
    }
    return store.listObjects(directory).stream().map(FileStore.FileInfo::name).toList();
  }
}
