package io.freshpipe.core.operations.rejected;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.freshpipe.protocol.rejected.RejectedEntry;
import java.util.List;

/** The result of a {@link RejectedCommand}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface RejectedResult {
  /** All batches are stored, except those at {@code refusedIndexes}, which did not fit. */
  record Added(List<Integer> refusedIndexes) implements RejectedResult {}

  /** Consecutive entries, and the usage of their whole stream. */
  record Page(List<RejectedEntry> entries, RejectedStore.Usage usage) implements RejectedResult {}

  /** The entries are removed. */
  record Cleared() implements RejectedResult {}

  /** The command was not confirmed in time, and may still take effect. */
  record Unavailable(String reason) implements RejectedResult {}
}
