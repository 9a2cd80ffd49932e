package io.freshpipe.protocol.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The erasures that have not expired.
 *
 * @param entries by ascending key hash
 * @param secrets the distinct ones of {@code entries}
 * @param lastId at least the id and the time of every erasure so far
 * @param resendFilter null in metadata from before it existed
 */
public record Erasures(
    List<Erasure> entries,
    List<Long> secrets,
    long lastId,
    ErasureProgress progress,
    @Nullable ResendFilter resendFilter) {
  public static final Erasures NONE =
      new Erasures(List.of(), List.of(), 0, ErasureProgress.NONE, null);

  public Erasures {
    entries = ErasureList.copyOf(entries);
  }

  public ResendFilter getResendFilter() {
    return Objects.requireNonNullElse(resendFilter, ResendFilter.NONE);
  }

  public Erasures withResendFilter(ResendFilter filter) {
    return new Erasures(entries, secrets, lastId, progress, filter);
  }

  /** Returns the erasures for a reader that applies only those through {@code id}. */
  public Erasures withLastId(long id) {
    return new Erasures(entries, secrets, id, progress, resendFilter);
  }

  /** Returns whether the next batch has been requested, and has not yet started. */
  public boolean isBatchRequested() {
    return getResendFilter().requestedId() > progress.batchId();
  }

  /** Returns the erasures of a key, in no particular order. */
  public List<Erasure> findErasures(byte[] array, int start, int length) {
    List<Erasure> found = new ArrayList<>(0);
    for (long secret : secrets) {
      ErasureList.copyOf(entries)
          .collectErasures(Erasure.hashKey(secret, array, start, length), found);
    }
    return found;
  }

  /** Returns whether a field's {@code value} is an erasure's surrogate, as a long or a string. */
  public boolean isSurrogate(@Nullable Object value) {
    Long surrogate = Erasure.parseSurrogate(value);
    return surrogate != null && ErasureList.copyOf(entries).containsSurrogate(surrogate);
  }

  /** Gives {@code added} new ids from {@code minId} on. */
  public Erasures addErasures(List<Erasure> added, long minId) {
    return numberErasures(added, erasure -> minId);
  }

  private Erasures numberErasures(List<Erasure> added, ToLongFunction<Erasure> getMinId) {
    List<Erasure> numbered = new ArrayList<>();
    Set<Long> allSecrets = new LinkedHashSet<>(secrets);
    long id = lastId;
    for (Erasure erasure : added) {
      id = Math.max(id + 1, Math.max(getMinId.applyAsLong(erasure), erasure.timeMillis()));
      numbered.add(erasure.withId(id));
      allSecrets.add(erasure.secret());
    }
    return new Erasures(
        ErasureList.copyOf(entries).addErasures(numbered),
        List.copyOf(allSecrets),
        id,
        progress,
        resendFilter);
  }

  public Erasures withProgress(ErasureProgress newProgress) {
    long expiredId = newProgress.expiredId();
    return expiredId == progress.expiredId()
        ? new Erasures(entries, secrets, lastId, newProgress, resendFilter)
        : new Erasures(
            listErasuresAfter(expiredId),
            secrets,
            lastId,
            newProgress,
            getResendFilter().removeThrough(expiredId));
  }

  /** Returns them in no particular order. */
  public List<Erasure> listErasuresAfter(long id) {
    return id >= lastId
        ? List.of()
        : selectIds(id, Long.MAX_VALUE).values().stream().flatMap(List::stream).toList();
  }

  /**
   * Returns the erasures above {@code afterId} through {@code throughId} in ascending order, for
   * each entity that has one. It copies none.
   */
  public Map<String, List<Erasure>> selectIds(long afterId, long throughId) {
    return ErasureList.copyOf(entries).selectIds(afterId, throughId);
  }

  /** Omits the entries that {@code base} has. */
  Erasures createDelta(Erasures base) {
    return new Erasures(
        listErasuresAfter(base.lastId),
        secrets,
        lastId,
        progress,
        getResendFilter().createDelta(base.getResendFilter()));
  }

  Erasures applyDelta(Erasures delta) {
    List<Erasure> added =
        delta.entries.stream().sorted(Comparator.comparingLong(Erasure::id)).toList();
    // The builds without a resend filter numbered a delta's entries anew, and later deltas rely on
    // it.
    ToLongFunction<Erasure> getMinId = delta.resendFilter == null ? erasure -> 0 : Erasure::id;
    return (added.isEmpty() ? this : numberErasures(added, getMinId))
        .withResendFilter(getResendFilter().applyDelta(delta.getResendFilter()))
        .withProgress(delta.progress);
  }
}
