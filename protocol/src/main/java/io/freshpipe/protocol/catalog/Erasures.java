package io.freshpipe.protocol.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The erasures that have not expired.
 *
 * @param entries by ascending key hash
 * @param secrets the distinct ones of {@code entries}
 * @param lastId at least the id and the time of every erasure so far
 */
public record Erasures(
    List<Erasure> entries, List<Long> secrets, long lastId, ErasureProgress progress) {
  public static final Erasures NONE = new Erasures(List.of(), List.of(), 0, ErasureProgress.NONE);

  /** Returns the erasures of a key, in no particular order. */
  public List<Erasure> findErasures(byte[] array, int start, int length) {
    List<Erasure> found = new ArrayList<>(0);
    for (long secret : secrets) {
      long hash = Erasure.hashKey(secret, array, start, length);
      for (int i = findIndex(hash); i < entries.size() && entries.get(i).keyHash() == hash; i++) {
        found.add(entries.get(i));
      }
    }
    return found;
  }

  /** Gives {@code added} new ids from {@code minId} on. */
  public Erasures addErasures(List<Erasure> added, long minId) {
    List<Erasure> all = new ArrayList<>(entries);
    Set<Long> allSecrets = new LinkedHashSet<>(secrets);
    long id = lastId;
    for (Erasure erasure : added) {
      id = Math.max(id + 1, Math.max(minId, erasure.timeMillis()));
      all.add(erasure.withId(id));
      allSecrets.add(erasure.secret());
    }
    all.sort(Comparator.comparingLong(Erasure::keyHash));
    return new Erasures(List.copyOf(all), List.copyOf(allSecrets), id, progress);
  }

  public Erasures withProgress(ErasureProgress newProgress) {
    return new Erasures(
        newProgress.expiredId() == progress.expiredId()
            ? entries
            : listErasuresAfter(newProgress.expiredId()),
        secrets,
        lastId,
        newProgress);
  }

  public List<Erasure> listErasuresAfter(long id) {
    return id >= lastId
        ? List.of()
        : entries.stream().filter(erasure -> erasure.id() > id).toList();
  }

  /** Omits the entries that {@code base} has. */
  Erasures createDelta(Erasures base) {
    return new Erasures(listErasuresAfter(base.lastId), secrets, lastId, progress);
  }

  Erasures applyDelta(Erasures delta) {
    List<Erasure> added =
        delta.entries.stream().sorted(Comparator.comparingLong(Erasure::id)).toList();
    return (added.isEmpty() ? this : addErasures(added, 0)).withProgress(delta.progress);
  }

  /** Returns the index of the first entry whose hash is not lower. */
  private int findIndex(long hash) {
    Erasure probe = new Erasure(0, "", 0, hash, 0, 0, 0);
    return ~Collections.binarySearch(
        entries, probe, (entry, key) -> entry.keyHash() < key.keyHash() ? -1 : 1);
  }
}
