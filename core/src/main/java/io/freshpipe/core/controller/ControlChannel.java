package io.freshpipe.core.controller;

import io.freshpipe.core.controller.ControlMessage.Envelope;
import io.freshpipe.protocol.message.NodeAddress;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Sends control messages. A message to this node itself is queued on the event loop. */
final class ControlChannel {
  private final int nodeId;
  private final String clusterId;
  private final ControlHost host;
  private final Executor eventLoop;
  private final LongSupplier versionSupplier;
  private final Consumer<Envelope> localReceiver;

  ControlChannel(
      int nodeId,
      String clusterId,
      ControlHost host,
      Executor eventLoop,
      LongSupplier versionSupplier,
      Consumer<Envelope> localReceiver) {
    this.nodeId = nodeId;
    this.clusterId = clusterId;
    this.host = host;
    this.eventLoop = eventLoop;
    this.versionSupplier = versionSupplier;
    this.localReceiver = localReceiver;
  }

  int getNodeId() {
    return nodeId;
  }

  /** Sends a message, or drops it if {@code recipientId} is {@link NodeAddress#NO_NODE}. */
  void sendMessage(int recipientId, ControlMessage message) {
    if (recipientId != NodeAddress.NO_NODE) {
      broadcastMessage(List.of(recipientId), message);
    }
  }

  /** Encodes a message once, and sends it to each recipient. */
  void broadcastMessage(Collection<Integer> recipientIds, ControlMessage message) {
    Envelope envelope = new Envelope(clusterId, versionSupplier.getAsLong(), message);
    byte[] payload = null;
    for (int recipientId : recipientIds) {
      if (recipientId == nodeId) {
        eventLoop.execute(() -> localReceiver.accept(envelope));
      } else {
        if (payload == null) {
          payload = ControlMessageCodec.encodeEnvelope(envelope);
        }
        host.sendControlMessage(recipientId, payload);
      }
    }
  }

  long getOwnVersion() {
    return versionSupplier.getAsLong();
  }
}
