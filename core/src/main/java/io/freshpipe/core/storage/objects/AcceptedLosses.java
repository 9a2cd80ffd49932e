package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.message.ClusterHistory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The lost segments whose events an operator has given up. Each is an erasure whose key is the
 * object's, since its batch does what must follow: it waits until no replica names the object, and
 * then rebuilds all rows, so that they agree with history.
 */
public final class AcceptedLosses {
  /** The entity of such an erasure. No pipeline can have this name. */
  public static final String ENTITY = "lost object";

  private static final Pattern SEGMENT_KEY =
      Pattern.compile("segments/(\\d{1,9})/" + ObjectKey.ID_PATTERN + "(-\\d{1,18}){3}");

  private AcceptedLosses() {}

  public static boolean isSegmentKey(String objectKey) {
    return SEGMENT_KEY.matcher(objectKey).matches();
  }

  /**
   * Returns whether {@code objectKey} is a segment's key that the stored history does not have. It
   * is false if the partition has no readable manifest, which may be lost with the segment. Blocks.
   */
  public static boolean isUnknownSegment(
      ObjectStore store, ClusterHistory history, int partitionCount, String objectKey)
      throws IOException {
    Matcher matcher = SEGMENT_KEY.matcher(objectKey);
    if (!matcher.matches()) {
      return false;
    }
    int partition = Integer.parseInt(matcher.group(1));
    if (partition >= partitionCount) {
      return true;
    }
    ObjectKey manifestKey =
        ObjectKey.findNewest(
            ObjectKey.listKeys(store, ObjectKey.Kind.MANIFESTS, partition), history);
    try {
      return manifestKey != null
          && ObjectManifest.readObject(store, manifestKey).objects().stream()
              .noneMatch(object -> object.formatKey(partition).equals(objectKey));
    } catch (MalformedDataException | ObjectStore.MissingObjectException _) {
      return false;
    }
  }

  public static boolean isAccepted(Erasures erasures, StoredObject object, int partition) {
    return findErasure(erasures, object.formatKey(partition)).isPresent();
  }

  /** Returns the id of the last accepted loss whose batch is complete, or 0. */
  public static long findLastPurgedId(Erasures erasures) {
    List<Erasure> purged = erasures.selectIds(0, erasures.progress().purgedId()).get(ENTITY);
    return purged == null ? 0 : purged.getLast().id();
  }

  public static Optional<Erasure> findErasure(Erasures erasures, String objectKey) {
    byte[] key = objectKey.getBytes(StandardCharsets.UTF_8);
    return erasures.findErasures(key, 0, key.length).stream()
        .filter(erasure -> erasure.entity().equals(ENTITY))
        .findFirst();
  }
}
