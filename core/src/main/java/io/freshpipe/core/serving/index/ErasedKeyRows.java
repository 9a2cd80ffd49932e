package io.freshpipe.core.serving.index;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.compute.feature.RowState;
import io.freshpipe.core.compute.feature.RowWorkspace;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.Erasures;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows with which one read of an erased key is answered, at the watermark of its first attempt.
 */
public final class ErasedKeyRows {
  public static final long NOT_ERASED = 0;

  private final long erasureTime;
  private final Watermark watermark;
  private final RowStore[] storedGroups;
  private final RowStore[] groups;

  public ErasedKeyRows(
      ErasedRowSource source,
      RowStore[] storedGroups,
      byte[] key,
      long erasureTime,
      Watermark watermark,
      long maxRowBytes) {
    this.erasureTime = erasureTime;
    this.watermark = watermark;
    this.storedGroups = storedGroups.clone();
    groups =
        Arrays.stream(storedGroups)
            .map(rows -> new FoldedRow(source, rows.getProgram(), key, maxRowBytes))
            .toArray(RowStore[]::new);
  }

  /**
   * Returns the time of the key's last erasure if a group lacks any of its erasures, and otherwise
   * {@link #NOT_ERASED}.
   */
  static long findErasureTime(Catalog catalog, String entity, byte[] key, RowStore[] groups) {
    Erasures erasures = catalog.getErasures();
    // The first group is the oldest.
    long appliedId = erasures.progress().getAppliedId(groups[0].getProgram().getDefinition().id());
    if (appliedId == erasures.lastId()) {
      return NOT_ERASED;
    }
    long time = NOT_ERASED;
    boolean isPending = false;
    for (Erasure erasure : erasures.findErasures(key, 0, key.length)) {
      if (erasure.entity().equals(entity)) {
        time = Math.max(time, erasure.timeMillis());
        isPending |=
            Arrays.stream(groups)
                .map(rows -> PendingErasures.forGroup(catalog, rows.getProgram().getDefinition()))
                .anyMatch(pending -> pending.containsErasure(erasure));
      }
    }
    return isPending ? time : NOT_ERASED;
  }

  public boolean replacesRows(RowStore[] otherGroups, long otherErasureTime) {
    return erasureTime == otherErasureTime && Arrays.equals(storedGroups, otherGroups);
  }

  public RowStore[] getGroups() {
    return groups;
  }

  public Watermark getWatermark() {
    return watermark;
  }

  private final class FoldedRow implements RowStore {
    private final ErasedRowSource source;
    private final ViewProgram program;
    private final byte[] entityKey;
    private final long maxRowBytes;
    private boolean isRequested;
    private byte @Nullable [] state;

    FoldedRow(ErasedRowSource source, ViewProgram program, byte[] entityKey, long maxRowBytes) {
      this.source = source;
      this.program = program;
      this.entityKey = entityKey;
      this.maxRowBytes = maxRowBytes;
      state = watermark.logAppendTime() <= erasureTime ? new byte[0] : null;
    }

    @Override
    public ViewProgram getProgram() {
      return program;
    }

    @Override
    public void applyUpdates(UpdateBatch batch, long evictionTime) {
      throw new UnsupportedOperationException("the row is fixed at offset " + watermark.offset());
    }

    @Override
    public long getEvictionTime() {
      return Index.computeEvictionTime(watermark.logAppendTime());
    }

    @Override
    public long getMinOffset() {
      return watermark.offset();
    }

    @Override
    public boolean prepareRow(byte[] key, long offset, Runnable onLoaded) {
      if (state == null && !isRequested) {
        isRequested = true;
        source.foldRow(
            new ErasedRowSource.Query(
                program.getDefinition().id(),
                entityKey,
                key,
                erasureTime,
                offset,
                getEvictionTime()),
            folded -> {
              state = folded;
              onLoaded.run();
            });
      }
      return state != null;
    }

    @Override
    public long estimateRowBytes(byte[] key, long offset) {
      return Objects.requireNonNull(state).length;
    }

    @Override
    public RowState openRow(byte[] key, long offset, RowWorkspace workspace) {
      byte[] encoding = Objects.requireNonNull(state);
      return workspace.decodeRow(
          encoding, 0, encoding.length, encoding.length, getEvictionTime(), maxRowBytes);
    }
  }
}
