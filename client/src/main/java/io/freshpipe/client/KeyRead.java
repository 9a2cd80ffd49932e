package io.freshpipe.client;

import io.freshpipe.protocol.catalog.Catalog;

/**
 * One key to read from one view.
 *
 * @param version a view version, or {@link Catalog#ACTIVE_VERSION}
 */
public record KeyRead(String view, int version, String key) {
  /** Throws {@link IllegalArgumentException} for a negative version or an invalid key. */
  public KeyRead {
    if (version < 0) {
      throw new IllegalArgumentException("version must not be negative, but is " + version);
    }
    if (view == null || key == null) {
      throw new IllegalArgumentException(
          "view and key must not be null, but view is %s and key is %s; omit the read of a null key"
              .formatted(view, key));
    }
    Limits.checkText("view", view, Limits.MAX_KEY_BYTES);
    Limits.checkText("key", key, Limits.MAX_KEY_BYTES);
  }

  /** Reads the view's active version. */
  public KeyRead(String view, String key) {
    this(view, Catalog.ACTIVE_VERSION, key);
  }
}
