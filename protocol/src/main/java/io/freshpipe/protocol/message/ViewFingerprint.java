package io.freshpipe.protocol.message;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;

/**
 * A hash of what a client needs to locate a key and decode its answer. Metadata versions cannot
 * show that a rebuilt cluster differs in it. The hash is part of the protocol.
 */
public final class ViewFingerprint {
  /** The fingerprint in the answer of a node that sends none. */
  public static final long NONE = 0;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private ViewFingerprint() {}

  /** Uses {@link String#hashCode}, which is specified and cached, since each read needs this. */
  public static long computeHash(ViewDefinition view, Catalog catalog, int partitionCount) {
    long hash = partitionCount;
    hash = hash * MULTIPLIER + view.entityId();
    hash = hash * MULTIPLIER + view.version();
    for (ViewDefinition.Feature feature : view.features()) {
      hash = hash * MULTIPLIER + feature.name().hashCode();
      hash = hash * MULTIPLIER + getKeyTypeCode(catalog, feature.streamId(), view.entityId());
    }
    for (ViewDefinition.Derived derived : view.derived()) {
      hash = hash * MULTIPLIER + derived.name().hashCode();
    }
    for (ViewDefinition.GroupPart part : view.groupBy()) {
      hash = hash * MULTIPLIER + part.type().getCode();
    }
    for (StreamSchema.Field field : view.request()) {
      hash = hash * MULTIPLIER + field.name().hashCode();
      hash = hash * MULTIPLIER + field.type().getCode();
    }
    return hash;
  }

  private static int getKeyTypeCode(Catalog catalog, int streamId, int entityId) {
    StreamSchema stream = catalog.findStream(streamId);
    if (stream != null) {
      for (StreamSchema.KeyBinding key : stream.keys()) {
        if (key.entityId() == entityId) {
          return stream.fields().get(key.fieldIndex()).type().getCode();
        }
      }
    }
    return -1;
  }
}
