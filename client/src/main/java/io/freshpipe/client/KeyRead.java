package io.freshpipe.client;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ReadArguments;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One key to read from one view. If {@code key} or a part of {@code group} is null, the result is
 * {@link ReadStatus#SKIPPED}.
 *
 * @param version a view version, or {@link Catalog#ACTIVE_VERSION}
 * @param group a string, number or boolean for each part of the view's {@code group_by}
 * @param features the names of the features to return, or empty for all
 * @param usesEventKey whether the key and the group come from the event of {@link
 *     FreshpipeClient#decide}
 */
public record KeyRead(
    String view,
    int version,
    @Nullable String key,
    List<@Nullable Object> group,
    List<String> features,
    boolean usesEventKey) {
  /** Throws {@link IllegalArgumentException} for a negative version or an invalid name or key. */
  public KeyRead {
    if (version < 0) {
      throw new IllegalArgumentException("version must not be negative, but is " + version);
    }
    if (view == null) {
      throw new IllegalArgumentException("view must not be null");
    }
    Limits.checkText("view", view, Limits.MAX_KEY_BYTES);
    if (key != null) {
      Limits.checkText("key", key, Limits.MAX_KEY_BYTES);
    }
    if (features.size() > ReadArguments.MAX_ELEMENTS) {
      throw new IllegalArgumentException(
          "features has " + features.size() + " names; the limit is " + ReadArguments.MAX_ELEMENTS);
    }
    features = List.copyOf(features);
    features.forEach(
        name -> Limits.checkText("a name in features", name, Limits.MAX_FEATURE_NAME_BYTES));
    group =
        group.isEmpty()
            ? Collections.emptyList()
            : Collections.unmodifiableList(new ArrayList<>(group));
  }

  public KeyRead(
      String view,
      int version,
      @Nullable String key,
      List<@Nullable Object> group,
      List<String> features) {
    this(view, version, key, group, features, false);
  }

  public KeyRead(String view, int version, @Nullable String key) {
    this(view, version, key, Collections.emptyList(), List.of());
  }

  /** Reads the view's active version. */
  public KeyRead(String view, @Nullable String key) {
    this(view, Catalog.ACTIVE_VERSION, key);
  }

  /** Reads the view's active version by the key of the decision's event. */
  public static KeyRead ofEvent(String view) {
    return ofEvent(view, Catalog.ACTIVE_VERSION);
  }

  public static KeyRead ofEvent(String view, int version) {
    return new KeyRead(view, version, null, Collections.emptyList(), List.of(), true);
  }

  public KeyRead withKey(@Nullable String newKey) {
    return new KeyRead(view, version, newKey, group, features, usesEventKey);
  }

  public KeyRead withGroup(@Nullable Object... parts) {
    return new KeyRead(view, version, key, Arrays.asList(parts), features, usesEventKey);
  }

  public KeyRead withFeatures(String... names) {
    return new KeyRead(view, version, key, group, List.of(names), usesEventKey);
  }

  public boolean hasNullKeyPart() {
    return key == null || group.contains(null);
  }
}
