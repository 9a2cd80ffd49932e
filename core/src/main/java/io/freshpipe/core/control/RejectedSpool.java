package io.freshpipe.core.control;

import io.freshpipe.core.rejected.RejectedCommand.AddBatches;
import io.freshpipe.core.rejected.RejectedResult;
import io.freshpipe.core.runtime.NodeRuntime;
import io.freshpipe.core.runtime.TaskExecutor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps invalid records in files while the metadata group has no leader, so that they block no
 * producer. Each node that has such a file moves its records to the store, which ignores repeats.
 */
final class RejectedSpool {
  /** An election, or a relay around a cut link, takes less than this. */
  private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ControlChannel channel;
  private final SpoolFiles files;
  private final SpoolWriter writer;
  private final SpoolForwarder forwarder;
  private final Map<Long, Candidate> candidatesByRequestId = new LinkedHashMap<>();
  private boolean hadLeader;
  private boolean isStoreUnavailable;

  private record Candidate(AddBatches command, long dueNanos, Runnable onSpooled) {}

  RejectedSpool(
      ControlChannel channel,
      NodeRuntime runtime,
      TaskExecutor executor,
      BiConsumer<AddBatches, Consumer<RejectedResult>> store) {
    this.channel = channel;
    files = new SpoolFiles(runtime.files(), executor);
    writer = new SpoolWriter(channel, runtime.random());
    forwarder = new SpoolForwarder(files, writer, store);
  }

  /** Spools the command of a request to the store if that stays unanswered without a leader. */
  void addCandidate(long requestId, AddBatches command, long nowNanos, Runnable onSpooled) {
    candidatesByRequestId.put(requestId, new Candidate(command, nowNanos + DELAY_NANOS, onSpooled));
  }

  void removeCandidate(long requestId) {
    candidatesByRequestId.remove(requestId);
  }

  void onStoreReply() {
    isStoreUnavailable = false;
  }

  void onRequest(int senderId, ControlMessage.SpoolRequest request) {
    if (files.hasRoomFor(request.contents())) {
      files.writeFile(
          request.contents(),
          () -> channel.sendMessage(senderId, new ControlMessage.SpoolReply(request.requestId())),
          () -> {});
    }
  }

  void onReply(int senderId, ControlMessage.SpoolReply reply) {
    writer.onReply(senderId, reply.requestId());
  }

  void onTick(ClusterMetadata metadata, boolean hasLeader, long nowNanos) {
    if (metadata.featureLevel() < FeatureLevels.SECOND) {
      return;
    }
    if (hasLeader && !hadLeader) {
      isStoreUnavailable = false;
      forwarder.restartPass();
    }
    hadLeader = hasLeader;
    if (!hasLeader) {
      candidatesByRequestId.values().removeIf(candidate -> tryStartWrite(candidate, nowNanos));
    }
    forwarder.onTick(metadata.catalog(), nowNanos);
    writer.onTick(metadata, nowNanos);
  }

  private boolean tryStartWrite(Candidate candidate, long nowNanos) {
    if (!isStoreUnavailable && nowNanos < candidate.dueNanos()) {
      return false;
    }
    writer.startWrite(
        SpoolForwarder.CODEC.encodeValue(candidate.command()),
        isDurable -> {
          if (isDurable) {
            isStoreUnavailable = !hadLeader;
            candidate.onSpooled().run();
          }
        });
    return true;
  }
}
