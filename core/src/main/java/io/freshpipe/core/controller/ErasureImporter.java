package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.storage.objects.ErasureOwners;
import io.freshpipe.core.storage.objects.RestoreRecord;
import io.freshpipe.core.storage.objects.StoredErasures;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.message.ClusterHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the erasures that a backup or an old disk lacks to the catalog, before reads go on. */
final class ErasureImporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErasureImporter.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TaskExecutor executor;
  private final @Nullable ObjectStore store;
  // One task at a time uses it. A retry keeps what has been read.
  private final Map<String, Erasure> erasuresByKey = new TreeMap<>();
  private final Map<String, ErasedEvents> eventsByKey = new TreeMap<>();
  private Map<String, List<String>> eventsKeysByErasureKey = Map.of();
  private @Nullable List<Erasure> imported;
  private @Nullable String readFailure;
  private long retryNanos = Long.MIN_VALUE;

  ErasureImporter(TaskExecutor executor, @Nullable ObjectStore store) {
    this.executor = executor;
    this.store = store;
  }

  /** Adds the start of an import to {@code historyDelta} if that records a loss or a restore. */
  MetadataDelta requireImportAfterLoss(ClusterMetadata metadata, MetadataDelta historyDelta) {
    ClusterHistory history = historyDelta.history();
    if (store == null || history == null || history.isValid(metadata.history().getCurrentId())) {
      return historyDelta;
    }
    imported = null;
    readFailure = null;
    erasuresByKey.clear();
    retryNanos = Long.MIN_VALUE;
    Catalog catalog = metadata.catalog();
    return historyDelta.withCatalog(
        metadata,
        catalog.withErasureProgress(catalog.getErasureProgress().withImportPending(true)));
  }

  /** Returns what a pending import waits for, or null if none is pending. */
  @Nullable String findWaitReason(ClusterMetadata metadata) {
    if (!metadata.catalog().getErasureProgress().isImportPending()) {
      return null;
    }
    String cause =
        imported != null
            ? "the metadata leader does not know the cluster time; check the wall clocks, and drain the lost nodes"
            : Objects.requireNonNullElse(readFailure, "the store has not answered yet");
    return "reads wait until the erasures in the object store are imported: " + cause;
  }

  /** Returns null until the store has been read. */
  @Nullable MetadataDelta createDelta(ClusterMetadata metadata, long timeMillis, long nowNanos) {
    Erasures known = metadata.catalog().getErasures();
    if (imported != null && timeMillis != 0) {
      Erasures all = addImportedEvents(known.addErasures(imported, timeMillis));
      return MetadataDelta.createCatalogDelta(
          metadata,
          metadata
              .catalog()
              .withErasures(
                  all.withProgress(
                      all.progress().withImportPending(false).withUrgentId(all.lastId()))),
          Map.of());
    }
    if (nowNanos >= retryNanos) {
      retryNanos = Long.MAX_VALUE;
      executor.<List<Erasure>>submitTask(
          WorkClass.STORE_REQUEST,
          ClusterMetadata.METADATA_GROUP,
          () -> readErasures(known, metadata.history()),
          erasures -> imported = erasures,
          cause -> {
            LOGGER.warn(
                "The restored cluster cannot read the erasures in the object store: {}",
                cause.toString());
            readFailure = cause.toString();
            retryNanos = nowNanos + RETRY_DELAY_NANOS;
          });
    }
    return null;
  }

  private Erasures addImportedEvents(Erasures erasures) {
    List<ErasedEvents> imports = new ArrayList<>();
    for (Erasure erasure : erasures.listErasuresAfter(erasures.progress().batchId())) {
      for (String key : listEventsKeys(erasure)) {
        ErasedEvents events = Objects.requireNonNull(eventsByKey.get(key));
        imports.add(events.withErasureId(erasure.id()));
      }
    }
    return erasures.withResendFilter(erasures.getResendFilter().addEvents(imports));
  }

  private List<String> listEventsKeys(Erasure erasure) {
    return eventsKeysByErasureKey.getOrDefault(StoredErasures.formatKey(erasure), List.of());
  }

  private List<Erasure> readErasures(Erasures known, ClusterHistory history) throws IOException {
    if (store == null) {
      throw new IOException("this node's configuration has no object_store");
    }
    RestoreRecord.markStarted(store, history);
    for (String key :
        ErasureOwners.selectOwnKeys(store, history, StoredErasures.listUnknownKeys(store, known))) {
      if (!erasuresByKey.containsKey(key)) {
        erasuresByKey.put(key, StoredErasures.readErasure(store, key));
      }
    }
    eventsKeysByErasureKey = StoredErasures.listEventsKeys(store);
    List<Erasure> pending = new ArrayList<>(known.listErasuresAfter(known.progress().batchId()));
    pending.addAll(erasuresByKey.values());
    for (Erasure erasure : pending) {
      for (String key : listEventsKeys(erasure)) {
        if (!eventsByKey.containsKey(key)) {
          eventsByKey.put(key, StoredErasures.readEvents(store, key));
        }
      }
    }
    return List.copyOf(erasuresByKey.values());
  }
}
