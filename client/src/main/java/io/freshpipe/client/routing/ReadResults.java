package io.freshpipe.client.routing;

import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadArgumentEncoder;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.ArrayList;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Creates the {@link ReadResult} of a key. */
final class ReadResults {
  static final int UNKNOWN_PARTITION = -1;

  private ReadResults() {}

  static ReadResult createRefusal(KeyRead read, int partition, ReadCause cause, String error) {
    return createEmptyResult(read, ReadStatus.REFUSED, partition, cause, error);
  }

  static ReadResult createSkippedResult(KeyRead read, @Nullable String error) {
    return createEmptyResult(read, ReadStatus.SKIPPED, UNKNOWN_PARTITION, null, error);
  }

  /** Returns the result for {@code answer}, by its bound at {@code now}. */
  static ReadResult classifyAnswer(
      KeyRead read,
      ReadOptions options,
      int partition,
      Answer answer,
      boolean isBeforeWrite,
      long now) {
    String featureError = ReadArgumentEncoder.describeUnknownFeature(answer.view(), read);
    if (featureError != null) {
      return createRefusal(read, partition, ReadCause.INVALID_REQUEST, featureError);
    }
    long boundMillis = answer.computeBoundMillis(now);
    long maxMillis = options.maxStaleness().toMillis();
    ReadStatus status = ReadStatus.FRESH;
    String error = null;
    if (boundMillis > maxMillis) {
      status = options.onStale() == OnStale.MARK ? ReadStatus.STALE : ReadStatus.REFUSED;
      error =
          "partition %s has a staleness bound of %s ms on node %s, above the maximum of %s ms: %s"
              .formatted(
                  partition,
                  boundMillis,
                  answer.nodeId(),
                  maxMillis,
                  answer.describeLargestDelay(now));
    }
    boolean isRefused = status == ReadStatus.REFUSED;
    return new ReadResult(
        read.view(),
        answer.view().version(),
        read.key(),
        status,
        OptionalLong.of(boundMillis),
        isRefused ? 0 : answer.context().evaluatedAt(),
        isRefused ? 0 : answer.context().offset(),
        partition,
        answer.nodeId(),
        isRefused
            ? Features.EMPTY
            : new Features(answer.view(), answer.context().features(), read.features()),
        error == null ? null : ReadCause.BOUND_EXCEEDED,
        error,
        answer.context().group().isEmpty()
            ? read.group()
            : new ArrayList<@Nullable Object>(answer.context().group()),
        isBeforeWrite && !isRefused);
  }

  private static ReadResult createEmptyResult(
      KeyRead read,
      ReadStatus status,
      int partition,
      @Nullable ReadCause cause,
      @Nullable String error) {
    return new ReadResult(
        read.view(),
        read.version(),
        read.key(),
        status,
        OptionalLong.empty(),
        0,
        0,
        partition,
        NodeAddress.NO_NODE,
        Features.EMPTY,
        cause,
        error,
        read.group(),
        false);
  }
}
