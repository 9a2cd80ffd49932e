package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what a bucket with versioning keeps of deleted objects, with one request in each step. A
 * refusal, as by Object Lock, ends the sweep, and is part of its result.
 */
public final class VersionSweep {
  /** A partition uploads no segment during its sweep. */
  private static final int MAX_DELETION_COUNT = 5000;

  private final ObjectStore store;
  private final Deque<Listing> listings = new ArrayDeque<>();
  private final Deque<ObjectStore.Version> versions = new ArrayDeque<>();
  private int deletionCount;
  private @Nullable String failure;

  /**
   * What a sweep has left.
   *
   * @param remainingKeys the objects that still have a version
   * @param isListed whether {@code remainingKeys} has all of them
   * @param failure why a listing or a deletion failed, or null
   */
  public record Result(Set<String> remainingKeys, boolean isListed, @Nullable String failure) {}

  private record Listing(String directory, Predicate<String> isUnused) {}

  VersionSweep(ObjectStore store) {
    this.store = store;
  }

  /**
   * Adds the keys under {@code directory} that satisfy {@code isUnused}. Another key's version may
   * be the only copy of an object that an operator has deleted by mistake.
   */
  void addDirectory(String directory, Predicate<String> isUnused) {
    listings.add(new Listing(directory, isUnused));
  }

  /** Returns the result, or null after a request. */
  @Nullable Result runStep() {
    if (failure == null
        && (!listings.isEmpty() || (!versions.isEmpty() && deletionCount < MAX_DELETION_COUNT))) {
      try {
        sendRequest();
      } catch (IOException e) {
        failure = String.valueOf(e.getMessage());
      }
      return null;
    }
    Set<String> remainingKeys = new LinkedHashSet<>();
    versions.forEach(version -> remainingKeys.add(version.key()));
    return new Result(remainingKeys, listings.isEmpty(), failure);
  }

  private void sendRequest() throws IOException {
    if (listings.isEmpty()) {
      store.deleteVersion(versions.getFirst());
      versions.removeFirst();
      deletionCount++;
    } else {
      store.listNoncurrentVersions(listings.getFirst().directory()).stream()
          .filter(version -> listings.getFirst().isUnused().test(version.key()))
          .forEach(versions::add);
      listings.removeFirst();
    }
  }
}
