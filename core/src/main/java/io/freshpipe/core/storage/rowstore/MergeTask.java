package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.base.runtime.SlicedTask;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the next base from the previous one and the chains that follow it. */
final class MergeTask implements SlicedTask<RowBase> {
  private static final int PREFETCHED_CHAIN_COUNT = 64;

  private final BaseRewriter rewriter;
  private final UpdateChains chains;
  private final long foldedCount;
  private final UpdateChains.Reader reader = new UpdateChains.Reader();
  private @Nullable List<UpdateChains.Chain> sortedChains;
  private int chainIndex;
  private boolean isInRow;

  /** Takes over {@code rewriter}, and a reference to {@code chains}, which must not grow. */
  MergeTask(BaseRewriter rewriter, UpdateChains chains, long foldedCount) {
    this.rewriter = rewriter;
    this.chains = chains;
    this.foldedCount = foldedCount;
  }

  @Override
  public @Nullable RowBase runSlice() throws IOException {
    if (sortedChains == null) {
      sortedChains = chains.listSortedChains();
    }
    if (chainIndex == sortedChains.size()) {
      return rewriter.tryFinishBase(foldedCount);
    }
    for (int work = 0; work < BaseRewriter.SLICE_WORK && chainIndex < sortedChains.size(); ) {
      if (!isInRow) {
        if (chainIndex % PREFETCHED_CHAIN_COUNT == 0) {
          int endIndex = Math.min(sortedChains.size(), chainIndex + PREFETCHED_CHAIN_COUNT);
          chains.prefetchChains(sortedChains.subList(chainIndex, endIndex));
        }
        UpdateChains.Chain chain = sortedChains.get(chainIndex);
        if (!rewriter.tryBeginRow(chain.key(), chain.key().length)) {
          break;
        }
        reader.selectRange(chain.updates());
      }
      int size = reader.readChunk();
      isInRow = size > 0;
      if (isInRow) {
        rewriter.addUpdates(reader.getChunk(), size);
        work += size;
      } else {
        work += rewriter.endRow();
        chainIndex++;
      }
    }
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    return chains.estimateListBytes() + rewriter.estimateLargeRowBytes();
  }

  @Override
  public void close() throws IOException {
    try (rewriter) {
      chains.release();
    }
  }

  @Override
  public void discardResult(RowBase result) {
    result.close();
  }
}
