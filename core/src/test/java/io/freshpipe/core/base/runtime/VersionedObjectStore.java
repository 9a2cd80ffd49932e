package io.freshpipe.core.base.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A bucket with versioning, which keeps each deleted object. */
public final class VersionedObjectStore extends MemoryObjectStore {
  public final Map<String, byte[]> deletedContents = new LinkedHashMap<>();
  public boolean refusesListings;
  public boolean isLocked;

  @Override
  public void deleteObject(String key) {
    try {
      deletedContents.put(key, readObject(key));
    } catch (MissingObjectException _) {
      return;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    super.deleteObject(key);
  }

  @Override
  public List<Version> listNoncurrentVersions(String directory) throws IOException {
    if (refusesListings) {
      throw new IOException("the listing is denied");
    }
    return deletedContents.keySet().stream()
        .filter(key -> key.startsWith(directory + "/"))
        .map(key -> new Version(key, "1"))
        .toList();
  }

  @Override
  public void deleteVersion(Version version) throws IOException {
    if (isLocked) {
      throw new IOException("the version is locked");
    }
    deletedContents.remove(version.key());
  }
}
