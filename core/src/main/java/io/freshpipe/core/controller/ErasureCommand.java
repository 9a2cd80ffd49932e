package io.freshpipe.core.controller;

import io.freshpipe.core.base.erasure.LongKeys;
import io.freshpipe.core.base.erasure.SharedKeyFields;
import io.freshpipe.core.compute.feature.Fingerprints;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.storage.objects.AcceptedLosses;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.FoldedKey;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Adds an {@link Erasure} to the catalog for each key of a command. */
public final class ErasureCommand {

  private static final int MAX_ERASURE_COUNT = 400_000;
  private static final int MAX_KEY_BYTES = 4096;
  private static final long CANONICAL_KEY_WINDOW_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private ErasureCommand() {}

  static CommandEffect computeEffect(
      AdminCommand.Erase command, ClusterMetadata metadata, long timeMillis) {
    Catalog catalog = metadata.catalog();
    List<byte[]> keys;
    try {
      keys =
          command.entity().equals(AcceptedLosses.ENTITY)
              ? command.listKeys().stream().map(ErasureCommand::encodeObjectKey).toList()
              : encodeKeys(command, catalog, timeMillis);
    } catch (IllegalArgumentException e) {
      return CommandEffect.changeNothing(
          AdminResult.Status.BAD_REQUEST, String.valueOf(e.getMessage()));
    }
    Erasures erasures = catalog.getErasures();
    if (erasures.entries().size() + keys.size() + countSharedKeys(command, catalog, timeMillis)
        > MAX_ERASURE_COUNT) {
      return CommandEffect.changeNothing(
          AdminResult.Status.CONFLICT,
          "the cluster would exceed its limit of "
              + MAX_ERASURE_COUNT
              + " erasures within the longest retention, so nothing is erased; the oldest is from "
              + Instant.ofEpochMilli(
                  erasures.entries().stream().mapToLong(Erasure::id).min().orElse(timeMillis))
              + ", and leaves up to 2 days after every stream's retention has passed that time");
    }
    long secret = erasures.secrets().isEmpty() ? command.secret() : erasures.secrets().getFirst();
    List<Erasure> added = new ArrayList<>();
    SplittableRandom surrogates = new SplittableRandom(command.surrogate());
    for (byte[] key : keys) {
      long keyHash = Erasure.hashKey(secret, key, 0, key.length);
      FoldedKey foldedKey = FoldedKey.hashKey(secret, new String(key, StandardCharsets.UTF_8));
      added.add(
          new Erasure(
              0,
              command.entity(),
              secret,
              keyHash,
              key.length,
              timeMillis + Erasure.TIME_MARGIN_MILLIS,
              added.isEmpty() ? command.surrogate() : surrogates.nextLong(),
              Erasure.hashFingerprint(secret, Fingerprints.hashText(key)),
              foldedKey.hash() != keyHash ? foldedKey : null));
    }
    erasures = erasures.addErasures(added, 0);
    if (command.isUrgent()) {
      erasures = erasures.withProgress(erasures.progress().withUrgentId(erasures.lastId()));
    }
    return CommandEffect.changeCatalog("the key is erased", catalog.withErasures(erasures));
  }

  private static byte[] encodeObjectKey(String objectKey) {
    if (!AcceptedLosses.isSegmentKey(objectKey)) {
      throw new IllegalArgumentException(
          "the object's key must be one that status names, such as segments/0/5-3f9a1c0d5e7b2a46-1-2-900");
    }
    return objectKey.getBytes(StandardCharsets.UTF_8);
  }

  /** The metadata stores each error message, so none quotes an argument, which may be the key. */
  private static List<byte[]> encodeKeys(
      AdminCommand.Erase command, Catalog catalog, long timeMillis) {
    Map<String, Set<FieldType>> typesByEntity = new TreeMap<>();
    for (StreamSchema stream : catalog.streams()) {
      stream
          .keys()
          .forEach(
              key ->
                  typesByEntity
                      .computeIfAbsent(key.entity(), _ -> new HashSet<>())
                      .add(stream.fields().get(key.fieldIndex()).type()));
    }
    if (!typesByEntity.containsKey(command.entity())) {
      throw new IllegalArgumentException(
          "unknown entity; the entities are " + typesByEntity.keySet());
    }
    List<String> keys = command.listKeys();
    Set<String> keySet = new HashSet<>(keys);
    List<byte[]> encodedKeys = new ArrayList<>();
    for (String key : keys) {
      try {
        // A request erases the key under these entities next, which must not fail halfway.
        List<byte[]> encodings = new ArrayList<>();
        for (String entity : SharedKeyFields.listEntities(catalog, command.entity(), key)) {
          Set<FieldType> types = Objects.requireNonNull(typesByEntity.get(entity));
          if (types.containsAll(Set.of(FieldType.STRING, FieldType.LONG))) {
            checkSpelling(entity, key, keySet, catalog.getErasures(), timeMillis);
          }
          encodings.add(encodeKey(types.contains(FieldType.STRING) ? key : formatLongKey(key)));
        }
        encodedKeys.add(encodings.getFirst());
      } catch (IllegalArgumentException e) {
        throw keys.size() == 1
            ? e
            : new IllegalArgumentException(
                "keys[" + encodedKeys.size() + "]: " + e.getMessage(), e);
      }
    }
    return encodedKeys;
  }

  private static byte[] encodeKey(String text) {
    byte[] key = text.getBytes(StandardCharsets.UTF_8);
    if (key.length == 0 || key.length > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "the key has " + key.length + " bytes; expected 1 to " + MAX_KEY_BYTES);
    }
    return key;
  }

  /**
   * A long field has stored the events of "0042" as those of "42", which may be somebody else's
   * key. Only the operator can decide to erase that too.
   */
  private static void checkSpelling(
      String entity, String spelling, Set<String> commandKeys, Erasures erasures, long timeMillis) {
    String canonicalKey = LongKeys.findCanonicalKey(spelling);
    if (canonicalKey != null
        && !commandKeys.contains(canonicalKey)
        && !isRecentlyErased(entity, canonicalKey, erasures, timeMillis)) {
      throw new IllegalArgumentException(
          "the key is ambiguous: the string fields of entity '"
              + entity
              + "' store it as it is, and its long fields as the plain integer, which is another key; erase the plain integer first, and then this key within 10 minutes");
    }
  }

  /** Returns how many erasures the command's keys still need under entities that share a field. */
  private static long countSharedKeys(
      AdminCommand.Erase command, Catalog catalog, long timeMillis) {
    long count = 0;
    for (String key : command.listKeys()) {
      count +=
          SharedKeyFields.listEntities(catalog, command.entity(), key).stream()
              .skip(1)
              .filter(entity -> !isRecentlyErased(entity, key, catalog.getErasures(), timeMillis))
              .count();
    }
    return count;
  }

  private static boolean isRecentlyErased(
      String entity, String key, Erasures erasures, long timeMillis) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    return erasures.findErasures(bytes, 0, bytes.length).stream()
        .anyMatch(
            erasure ->
                erasure.entity().equals(entity)
                    && timeMillis - erasure.timeMillis() <= CANONICAL_KEY_WINDOW_MILLIS);
  }

  /**
   * Returns the erasures of the committed {@code command} in the order of its keys, or none if
   * {@code catalog} lacks them. They have consecutive ids, above {@code afterId}.
   */
  public static List<Erasure> findErasures(
      AdminCommand.Erase command, Catalog catalog, long afterId) {
    List<Erasure> entries = catalog.getErasures().listErasuresAfter(afterId);
    long firstId =
        entries.stream()
            .filter(erasure -> erasure.surrogate() == command.surrogate())
            .mapToLong(Erasure::id)
            .min()
            .orElse(Long.MAX_VALUE);
    return entries.stream()
        .filter(
            erasure ->
                erasure.id() >= firstId && erasure.id() - firstId <= command.furtherKeys().size())
        .sorted(Comparator.comparingLong(Erasure::id))
        .toList();
  }

  /** Returns the requested {@code key} as the records of its {@code erasure} have it. */
  public static String findStoredKey(String key, Erasure erasure) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    return Erasure.hashKey(erasure.secret(), bytes, 0, bytes.length) == erasure.keyHash()
        ? key
        : formatLongKey(key);
  }

  private static String formatLongKey(String key) {
    try {
      return Long.toString(Long.parseLong(key));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "the entity's keys have the type long, but the key is no 64-bit integer", e);
    }
  }
}
