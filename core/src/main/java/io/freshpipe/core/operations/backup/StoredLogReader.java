package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.storage.objects.LogTail;
import io.freshpipe.core.storage.objects.ObjectKey;
import io.freshpipe.core.storage.objects.ObjectManifest;
import io.freshpipe.core.storage.objects.TailPins;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the {@link StoredLog} of each partition. It reads each tail's index only once. */
final class StoredLogReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredLogReader.class);

  /** The tails of each writer that one round reads. */
  private static final int TAILS_PER_ROUND = 8;

  /** How many of the tails are read. Those that manifests have replaced stay for minutes. */
  enum Depth {
    ALL,
    /** Each writer's newest, until every partition's connect to its manifest. */
    UNTIL_JOINED
  }

  private final ObjectStore store;
  private final RequestRunner runner;
  private final Set<ObjectKey> indexedTails = new HashSet<>();
  private final Set<String> lostTails = new ConcurrentSkipListSet<>();
  private final Map<Integer, List<LogTail.Chunk>> chunksByPartition = new HashMap<>();

  StoredLogReader(ObjectStore store, RequestRunner runner) {
    this.store = store;
    this.runner = runner;
  }

  /** Returns what a cluster has uploaded so far. */
  List<StoredLog> readCurrentLogs(ClusterMetadata metadata, Depth depth) throws IOException {
    Map<ObjectKey, Long> sizes = ObjectKey.listSizes(store, ObjectKey.Kind.TAILS);
    Collection<List<ObjectKey>> keysByWriter =
        sizes.keySet().stream()
            .filter(key -> metadata.history().isValid(key.owner()))
            .sorted(ObjectKey.LOG_ORDER.reversed())
            .collect(Collectors.groupingBy(ObjectKey::term, TreeMap::new, Collectors.toList()))
            .values();
    int maxCount = keysByWriter.stream().mapToInt(List::size).max().orElse(0);
    for (int count = depth == Depth.ALL ? maxCount : TAILS_PER_ROUND; ; count += TAILS_PER_ROUND) {
      int roundCount = count;
      readTails(keysByWriter.stream().flatMap(keys -> keys.stream().limit(roundCount)), sizes);
      // A tail is deleted once the manifests have its records, so they are listed after it.
      List<StoredLog> logs =
          joinLogs(
              ObjectKey.listKeys(store, ObjectKey.Kind.MANIFESTS),
              metadata.history()::isValid,
              metadata.getPartitionCount());
      if (count >= maxCount || logs.stream().allMatch(this::reachesNewestChunk)) {
        return logs;
      }
    }
  }

  private boolean reachesNewestChunk(StoredLog log) {
    List<LogTail.Chunk> chunks = chunksByPartition.get(log.manifestKey().partition());
    return chunks != null
        && chunks.stream().allMatch(chunk -> chunk.throughOffset() <= log.getLastOffset());
  }

  List<StoredLog> readBackupLogs(HistoryId backupId, List<Long> lastOffsets) throws IOException {
    Set<String> pinnedKeys = TailPins.readKeys(store, backupId::equals);
    Map<ObjectKey, Long> sizes = ObjectKey.listSizes(store, ObjectKey.Kind.TAILS);
    readTails(sizes.keySet().stream().filter(key -> pinnedKeys.contains(key.format())), sizes);
    Set<ObjectKey> suspectKeys = ObjectKey.listKeys(store, ObjectKey.Kind.SUSPECTS);
    lostTails.addAll(pinnedKeys);
    sizes.keySet().forEach(key -> lostTails.remove(key.format()));
    for (Map.Entry<Integer, List<LogTail.Chunk>> entry : chunksByPartition.entrySet()) {
      for (LogTail.Chunk chunk : List.copyOf(entry.getValue())) {
        if (suspectKeys.contains(chunk.key().withKind(ObjectKey.Kind.SUSPECTS))
            && !isIntact(chunk)) {
          entry.getValue().remove(chunk);
          lostTails.add(chunk.key().format());
        }
      }
    }
    return joinLogs(
            ObjectKey.listKeys(store, ObjectKey.Kind.PINS), backupId::equals, lastOffsets.size())
        .stream()
        .map(
            log ->
                log.withMaxOffset(
                    Math.max(
                        log.manifestKey().lastOffset(),
                        lastOffsets.get(log.manifestKey().partition()))))
        .toList();
  }

  /** Returns the keys of the tails that were found missing, truncated or corrupt. */
  Set<String> getLostTails() {
    return lostTails;
  }

  private boolean isIntact(LogTail.Chunk chunk) throws IOException {
    try {
      return chunk.length() == 0 || !chunk.readBatches(store).isEmpty();
    } catch (MalformedDataException _) {
      return false;
    }
  }

  /** Throws if a tail or manifest depends on a later version than that of {@code metadata}. */
  void requireMetadataVersion(ClusterMetadata metadata, List<StoredLog> logs) throws IOException {
    long requiredVersion =
        Math.max(
            indexedTails.stream().mapToLong(ObjectKey::lastOffset).max().orElse(0),
            Collections.max(runner.runRequests(logs, this::readMetadataVersion)));
    if (metadata.version() < requiredVersion) {
      throw new MissingDataException(
          "the object store has lost metadata version %d, which its events need; its newest is %d"
              .formatted(requiredVersion, metadata.version()));
    }
  }

  private long readMetadataVersion(StoredLog log) throws IOException {
    try {
      return ObjectManifest.readMetadataVersion(store, log.manifestKey());
    } catch (ObjectStore.MissingObjectException _) {
      // A running cluster has replaced it, and a restore from it fails.
      return 0;
    }
  }

  private void readTails(Stream<ObjectKey> selectedKeys, Map<ObjectKey, Long> sizes)
      throws IOException {
    List<ObjectKey> keys = selectedKeys.filter(key -> !indexedTails.contains(key)).toList();
    for (List<LogTail.Chunk> index : runner.runRequests(keys, this::readIndex)) {
      for (LogTail.Chunk chunk : index) {
        if (chunk.position() + chunk.length() <= sizes.getOrDefault(chunk.key(), 0L)) {
          chunksByPartition.computeIfAbsent(chunk.partition(), _ -> new ArrayList<>()).add(chunk);
        } else {
          lostTails.add(chunk.key().format());
        }
      }
    }
    indexedTails.addAll(keys);
  }

  private List<LogTail.Chunk> readIndex(ObjectKey key) throws IOException {
    try {
      return LogTail.readIndex(store, key);
    } catch (ObjectStore.MissingObjectException _) {
      return List.of();
    } catch (MalformedDataException e) {
      lostTails.add(key.format());
      LOGGER.warn("Ignoring the damaged object {}: {}", key.format(), e.getMessage());
      return List.of();
    }
  }

  private List<StoredLog> joinLogs(
      Set<ObjectKey> manifestKeys, Predicate<HistoryId> isOwner, int partitionCount)
      throws IOException {
    Map<Integer, ObjectKey> newestKeys =
        manifestKeys.stream()
            .filter(key -> isOwner.test(key.owner()))
            .collect(
                Collectors.toMap(
                    ObjectKey::partition, key -> key, BinaryOperator.maxBy(ObjectKey.LOG_ORDER)));
    List<StoredLog> logs = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      ObjectKey key = newestKeys.get(partition);
      if (key == null) {
        throw new MissingDataException(
            "the object store has no manifest of partition " + partition);
      }
      logs.add(StoredLog.joinChunks(key, chunksByPartition.getOrDefault(partition, List.of())));
    }
    return logs;
  }
}
