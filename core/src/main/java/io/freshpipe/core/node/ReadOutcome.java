package io.freshpipe.core.node;

import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.serving.index.ReadPlan;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.Response;
import java.util.List;

/** The result of {@link ReadChecker} or {@link ReadEvaluator} for one attempt at a read. */
sealed interface ReadOutcome {
  ReadOutcome WAIT = new Wait();

  /** The read must be tried again later. */
  record Wait() implements ReadOutcome {}

  record Refusal(ErrorCode code, String message) implements ReadOutcome {}

  /**
   * Every check has passed, so {@code groups} may be evaluated at {@code watermark}.
   *
   * @param otherViews the rows of all {@link ReadArguments#otherViews}, which have the same
   *     watermark; or none if those need separate reads
   */
  @SuppressWarnings("ArrayRecordComponent") // The array is handed over, not copied or compared.
  record Rows(
      ReadPlan plan,
      ReadArguments arguments,
      RowStore[] groups,
      Watermark watermark,
      List<Rows> otherViews)
      implements ReadOutcome {
    Rows(ReadPlan plan, ReadArguments arguments, RowStore[] groups, Watermark watermark) {
      this(plan, arguments, groups, watermark, List.of());
    }
  }

  record Answer(Response.Context response) implements ReadOutcome {}
}
