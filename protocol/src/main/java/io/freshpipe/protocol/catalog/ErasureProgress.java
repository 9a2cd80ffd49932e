package io.freshpipe.protocol.catalog;

import java.util.concurrent.TimeUnit;

/**
 * For each step of a batch, the id through which all erasures have passed it.
 *
 * @param urgentId a batch with this erasure starts without delay
 * @param batchId the last erasure of the batch that started at {@code batchTimeMillis}
 * @param rewrittenId the running replicas have rewritten their segments. Feature groups from {@code
 *     minGroupId} on fold only such segments.
 * @param rebuiltId all earlier groups have been replaced
 * @param purgedId no file and no current object has the keys
 * @param expiredId the erasures have left the catalog, since every stream refuses their events as
 *     expired
 * @param isImportPending whether a restored cluster has yet to read the object store's erasures
 */
public record ErasureProgress(
    long urgentId,
    long batchId,
    long batchTimeMillis,
    long rewrittenId,
    int minGroupId,
    long rebuiltId,
    long purgedId,
    long expiredId,
    boolean isImportPending) {
  static final ErasureProgress NONE = new ErasureProgress(0, 0, 0, 0, 0, 0, 0, 0, false);

  /** Returns the last erasure that a feature group's rows reflect. */
  public long getAppliedId(int groupId) {
    return groupId >= minGroupId ? rewrittenId : rebuiltId;
  }

  public boolean isBatchRunning() {
    return purgedId < batchId;
  }

  public ErasureProgress withUrgentId(long id) {
    return new ErasureProgress(
        id,
        batchId,
        batchTimeMillis,
        rewrittenId,
        minGroupId,
        rebuiltId,
        purgedId,
        expiredId,
        isImportPending);
  }

  public ErasureProgress startBatch(long id, long timeMillis) {
    return new ErasureProgress(
        urgentId,
        id,
        timeMillis,
        rewrittenId,
        minGroupId,
        rebuiltId,
        purgedId,
        expiredId,
        isImportPending);
  }

  public ErasureProgress finishRewrite(int nextGroupId) {
    return new ErasureProgress(
        urgentId,
        batchId,
        batchTimeMillis,
        batchId,
        nextGroupId,
        rebuiltId,
        purgedId,
        expiredId,
        isImportPending);
  }

  public ErasureProgress finishRebuild() {
    return new ErasureProgress(
        urgentId,
        batchId,
        batchTimeMillis,
        rewrittenId,
        minGroupId,
        rewrittenId,
        purgedId,
        expiredId,
        isImportPending);
  }

  public ErasureProgress finishPurge() {
    return new ErasureProgress(
        urgentId,
        batchId,
        batchTimeMillis,
        rewrittenId,
        minGroupId,
        rebuiltId,
        rebuiltId,
        expiredId,
        isImportPending);
  }

  /** Returns an event time after all that the expired erasures covered, or 0 if there is none. */
  public long computeExpiredEndTime() {
    return expiredId == 0 ? 0 : expiredId + TimeUnit.DAYS.toMillis(1);
  }

  public ErasureProgress withExpiredId(long id) {
    return new ErasureProgress(
        urgentId,
        batchId,
        batchTimeMillis,
        rewrittenId,
        minGroupId,
        rebuiltId,
        purgedId,
        id,
        isImportPending);
  }

  public ErasureProgress withImportPending(boolean isPending) {
    return new ErasureProgress(
        urgentId,
        batchId,
        batchTimeMillis,
        rewrittenId,
        minGroupId,
        rebuiltId,
        purgedId,
        expiredId,
        isPending);
  }
}
