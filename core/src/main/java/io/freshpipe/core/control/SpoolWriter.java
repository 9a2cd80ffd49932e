package io.freshpipe.core.control;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Stores contents in the {@link SpoolFiles} of a majority of one partition's nodes, which is as
 * durable as an event. It keeps to the partition that last succeeded, and otherwise tries others.
 */
final class SpoolWriter {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final ControlChannel channel;
  private final RandomGenerator random;
  private final Map<Long, Write> writes = new LinkedHashMap<>();
  private int preferredPartition;

  private record Attempt(int partition, List<Integer> hostIds) {}

  private static final class Write {
    final byte[] contents;
    final Consumer<Boolean> callback;
    final List<Attempt> attempts = new ArrayList<>();
    final Set<Integer> holderIds = new HashSet<>();
    long retryNanos;

    Write(byte[] contents, Consumer<Boolean> callback) {
      this.contents = contents;
      this.callback = callback;
    }
  }

  SpoolWriter(ControlChannel channel, RandomGenerator random) {
    this.channel = channel;
    this.random = random;
  }

  /** {@code callback} gets whether a majority has {@code contents}. */
  void startWrite(byte[] contents, Consumer<Boolean> callback) {
    writes.put(random.nextLong(), new Write(contents, callback));
  }

  void onReply(int senderId, long requestId) {
    Write write = writes.get(requestId);
    if (write == null) {
      return;
    }
    write.holderIds.add(senderId);
    for (Attempt attempt : write.attempts) {
      if (attempt.hostIds().stream().filter(write.holderIds::contains).count()
          > attempt.hostIds().size() / 2) {
        preferredPartition = attempt.partition();
        writes.remove(requestId);
        write.callback.accept(true);
        return;
      }
    }
  }

  void onTick(ClusterMetadata metadata, long nowNanos) {
    if (writes.isEmpty()) {
      return;
    }
    new LinkedHashMap<>(writes)
        .forEach(
            (requestId, write) -> {
              if (write.attempts.isEmpty() || nowNanos >= write.retryNanos) {
                write.retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
                startAttempt(requestId, write, metadata);
              }
            });
  }

  private void startAttempt(long requestId, Write write, ClusterMetadata metadata) {
    if (write.attempts.size() == MAX_ATTEMPT_COUNT) {
      writes.remove(requestId);
      write.callback.accept(false);
      return;
    }
    int partition =
        write.attempts.isEmpty()
            ? preferredPartition
            : random.nextInt(metadata.getPartitionCount());
    List<Integer> hostIds = metadata.getPlacement(partition).hosts();
    write.attempts.add(new Attempt(partition, hostIds));
    channel.broadcastMessage(hostIds, new ControlMessage.SpoolRequest(requestId, write.contents));
  }
}
