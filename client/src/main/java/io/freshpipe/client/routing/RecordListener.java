package io.freshpipe.client.routing;

import org.jspecify.annotations.Nullable;

/** Follows the records of a write of one event, which have one entity each. */
interface RecordListener {
  RecordListener NONE = new RecordListener() {};

  /** Returns what the event's decision reads, or null if it has none. */
  default @Nullable ReadNames findReadNames() {
    return null;
  }

  /**
   * Returns why a newer catalog forbids the write, or null. It applies until a key has stored it.
   */
  default @Nullable String findCatalogError() {
    ReadNames names = findReadNames();
    return names == null ? null : names.findRemovedName();
  }

  /** Returns whether the drop of an inactive version can cause a {@link #findCatalogError}. */
  default boolean readsNamedVersion() {
    ReadNames names = findReadNames();
    return names != null && names.hasNamedVersion();
  }

  /** Returns whether the caller already has a result, so that the records may wait. */
  default boolean isShed() {
    return false;
  }

  /** Runs before each attempt at a leader, so a request that it sends precedes the write. */
  default void onSend(String entity, int nodeId) {}

  /** Precedes {@link #onAcknowledged} if the acknowledged attempt has appended the record. */
  default void onAppended(String entity) {}

  /**
   * Reports that a record is durable.
   *
   * @param offset that of the record, or an upper bound for a duplicate
   * @param isOwnCopy whether an attempt of this call may have stored it
   */
  default void onAcknowledged(String entity, long offset, boolean isOwnCopy) {}

  default void onFailed(String entity) {}
}
