package io.freshpipe.core.storage.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ManualClock;
import io.freshpipe.core.base.runtime.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The first use of a bucket that exists only after its first write, as in SeaweedFS. */
class IdentifiedStoreTest {
  private static final String MISSING_BUCKET = "The specified bucket does not exist";

  private final IdentifiedStore store = new IdentifiedStore(new NewBucket(), new ManualClock());

  @Test
  void createsTheIdentityInABucketThatCannotBeListedYet() throws IOException {
    assertThat(store.readOrCreateId(7)).isEqualTo(7);
    assertThat(store.readOrCreateId(5)).isEqualTo(7);
  }

  @Test
  void changeWithoutAnIdentityNamesTheStoresFailure() {
    store.setExpectedId(null, true);

    assertThatThrownBy(() -> store.deleteObject("a")).hasMessage(MISSING_BUCKET);
  }

  private static final class NewBucket implements ObjectStore {
    private final List<FileStore.FileInfo> objects = new ArrayList<>();

    @Override
    public List<FileStore.FileInfo> listObjects(String directory) throws IOException {
      if (objects.isEmpty()) {
        throw new IOException(MISSING_BUCKET);
      }
      return objects;
    }

    @Override
    public void writeObject(String key, byte[] contents) {
      objects.add(new FileStore.FileInfo(key, contents.length));
    }

    @Override
    public byte[] readRange(String key, long position, int maxLength) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileStore.Writer createObject(String key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void deleteObject(String key) {
      throw new UnsupportedOperationException();
    }
  }
}
