package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.FoldedKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The objects that keep erasures outside all backups. Nothing deletes them. */
public final class StoredErasures {
  private static final String DIRECTORY = "erasures";
  private static final Pattern KEY_PATTERN =
      Pattern.compile(DIRECTORY + "/(\\d{1,18})-[0-9a-f]{16}");

  private static final Pattern EVENTS_KEY_PATTERN =
      Pattern.compile("(" + KEY_PATTERN.pattern() + ")-[0-9a-f]{16}");

  private StoredErasures() {}

  public static void writeErasure(ObjectStore store, Erasure erasure) throws IOException {
    store.writeObject(
        formatKey(erasure),
        Envelope.encodeContents(
            writer -> {
              writer.writeString(erasure.entity());
              writer.writeLong(erasure.secret());
              writer.writeLong(erasure.keyHash());
              writer.writeVarLong(erasure.keyLength());
              writer.writeVarLong(erasure.timeMillis());
              writer.writeLong(erasure.surrogate());
              FoldedKey foldedKey = erasure.foldedKey();
              if (erasure.fingerprintHash() != 0 || foldedKey != null) {
                writer.writeLong(erasure.fingerprintHash());
              }
              if (foldedKey != null) {
                writer.writeLong(foldedKey.hash());
                writer.writeVarLong(foldedKey.length());
              }
            }));
  }

  /** Returns the keys of the erasures that {@code known} neither has nor has had, oldest first. */
  public static List<String> listUnknownKeys(ObjectStore store, Erasures known) throws IOException {
    return selectUnknownKeys(
        store.listObjects(DIRECTORY).stream().map(FileStore.FileInfo::name).toList(), known);
  }

  /** Like {@link #listUnknownKeys}, among {@code keys}. */
  public static List<String> selectUnknownKeys(List<String> keys, Erasures known) {
    Set<String> knownKeys =
        known.entries().stream().map(StoredErasures::formatKey).collect(Collectors.toSet());
    return keys.stream()
        .map(KEY_PATTERN::matcher)
        .filter(
            key ->
                key.matches()
                    && !knownKeys.contains(key.group())
                    && Long.parseLong(key.group(1)) > known.progress().expiredId())
        .map(Matcher::group)
        .sorted()
        .toList();
  }

  /** Lists the erasures and their events. Each is an {@link Envelope}. */
  public static List<String> listAllKeys(ObjectStore store) throws IOException {
    return store.listObjects(DIRECTORY).stream()
        .map(FileStore.FileInfo::name)
        .filter(
            key -> KEY_PATTERN.matcher(key).matches() || EVENTS_KEY_PATTERN.matcher(key).matches())
        .toList();
  }

  /** Returns an erasure without an id. */
  public static Erasure readErasure(ObjectStore store, String key) throws IOException {
    ByteReader reader = Envelope.readContents(store, key);
    return new Erasure(
        0,
        reader.readString(),
        reader.readLong(),
        reader.readLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readLong(),
        reader.hasRemaining() ? reader.readLong() : 0,
        reader.hasRemaining() ? new FoldedKey(reader.readLong(), reader.readVarInt()) : null);
  }

  /**
   * An object is named by its contents, so that a restored copy replaces none of the original's.
   */
  public static void writeEvents(ObjectStore store, Erasures erasures, List<ErasedEvents> events)
      throws IOException {
    Map<Long, ErasedEvents> eventsByErasureId =
        events.stream().collect(Collectors.toMap(ErasedEvents::erasureId, erased -> erased));
    for (Erasure erasure : erasures.entries()) {
      ErasedEvents erased = eventsByErasureId.get(erasure.id());
      if (erased != null) {
        writeEvents(store, erasure, erased);
      }
    }
  }

  public static void writeEvents(ObjectStore store, Erasure erasure, ErasedEvents events)
      throws IOException {
    byte[] contents =
        Envelope.encodeContents(
            writer -> {
              writer.writeVarLong(events.maxTimeMillis());
              writer.writeVarLong(events.idHashes().size());
              events.idHashes().forEach(writer::writeLong);
              events.minLogAppendTimes().forEach(writer::writeVarLong);
              events.maxTimes().forEach(writer::writeVarLong);
            });
    long contentsHash = Erasure.hashKey(0, contents, 0, contents.length);
    store.writeObject(
        formatKey(erasure) + "-" + HexFormat.of().toHexDigits(contentsHash), contents);
  }

  /** Returns the keys of {@link #writeEvents}, by the {@link #formatKey} of their erasure. */
  public static Map<String, List<String>> listEventsKeys(ObjectStore store) throws IOException {
    return store.listObjects(DIRECTORY).stream()
        .map(object -> EVENTS_KEY_PATTERN.matcher(object.name()))
        .filter(Matcher::matches)
        .collect(
            Collectors.groupingBy(
                key -> key.group(1), Collectors.mapping(Matcher::group, Collectors.toList())));
  }

  /** Returns events without an erasure id. */
  public static ErasedEvents readEvents(ObjectStore store, String key) throws IOException {
    ByteReader reader = Envelope.readContents(store, key);
    long maxTimeMillis = reader.readVarLong();
    List<Long> idHashes = new ArrayList<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      idHashes.add(reader.readLong());
    }
    int timeCount = reader.hasRemaining() ? idHashes.size() : 0;
    List<Long> minLogAppendTimes = Stream.generate(reader::readVarLong).limit(timeCount).toList();
    List<Long> maxTimes = Stream.generate(reader::readVarLong).limit(timeCount).toList();
    return new ErasedEvents(0, maxTimeMillis, idHashes, 0, minLogAppendTimes, maxTimes);
  }

  public static String formatKey(Erasure erasure) {
    return DIRECTORY
        + "/"
        + erasure.timeMillis()
        + "-"
        + HexFormat.of().toHexDigits(erasure.surrogate());
  }
}
