package io.freshpipe.core.objects;

import io.freshpipe.protocol.catalog.Erasures;
import java.nio.charset.StandardCharsets;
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
      Pattern.compile("segments/\\d{1,9}/" + ObjectKey.ID_PATTERN + "(-\\d{1,18}){3}");

  private AcceptedLosses() {}

  public static boolean isSegmentKey(String objectKey) {
    return SEGMENT_KEY.matcher(objectKey).matches();
  }

  public static boolean isAccepted(Erasures erasures, StoredObject object, int partition) {
    byte[] key = object.formatKey(partition).getBytes(StandardCharsets.UTF_8);
    return erasures.findErasures(key, 0, key.length).stream()
        .anyMatch(erasure -> erasure.entity().equals(ENTITY));
  }
}
