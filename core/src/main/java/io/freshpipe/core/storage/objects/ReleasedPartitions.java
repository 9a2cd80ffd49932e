package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Empty objects, each named by the partition count of a deleted backup or cluster. A cluster with
 * fewer partitions learns from them where else to collect objects.
 */
public final class ReleasedPartitions {
  private static final String DIRECTORY = "partition_counts";
  private static final Pattern KEY_PATTERN = Pattern.compile(DIRECTORY + "/(\\d{1,6})");

  private ReleasedPartitions() {}

  public static void writeCount(ObjectStore store, int partitionCount) throws IOException {
    store.writeObject(DIRECTORY + "/" + partitionCount, Envelope.encodeContents(_ -> {}));
  }

  static int readMaxCount(ObjectStore store) throws IOException {
    return store.listObjects(DIRECTORY).stream()
        .map(object -> KEY_PATTERN.matcher(object.name()))
        .filter(Matcher::matches)
        .mapToInt(key -> Integer.parseInt(key.group(1)))
        .max()
        .orElse(0);
  }
}
