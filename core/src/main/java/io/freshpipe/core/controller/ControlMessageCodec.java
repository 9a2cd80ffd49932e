package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.core.controller.ControlMessage.Envelope;
import io.freshpipe.core.metadata.report.ClusterStatus;
import java.nio.ByteBuffer;
import java.util.List;

/** The wire format of control messages, in the encoding of {@link RecordCodec}. */
final class ControlMessageCodec {
  private static final int FORMAT_VERSION = 4;
  private static final RecordCodec<Envelope> ENVELOPES =
      new RecordCodec<>("control message", FORMAT_VERSION, Envelope.class);
  private static final RecordCodec<ClusterStatus.Topology> TOPOLOGIES =
      new RecordCodec<>("topology", FORMAT_VERSION, ClusterStatus.Topology.class);

  private ControlMessageCodec() {}

  /** Loads and runs the codec once, blocking, so that the event loop's first message is quick. */
  static void warmUpCodec() {
    Envelope _ =
        decodeEnvelope(
            encodeEnvelope(new Envelope("", 0, new ControlMessage.LeaderHint(0, List.of()))));
  }

  static byte[] encodeEnvelope(Envelope envelope) {
    return ENVELOPES.encodeValue(envelope);
  }

  static Envelope decodeEnvelope(byte[] payload) {
    return ENVELOPES.decodeValue(payload);
  }

  static ByteBuffer encodeTopology(ClusterStatus.Topology topology) {
    return ByteBuffer.wrap(TOPOLOGIES.encodeValue(topology));
  }

  static ClusterStatus.Topology decodeTopology(ByteBuffer encoded) {
    byte[] bytes = new byte[encoded.remaining()];
    encoded.get(encoded.position(), bytes);
    return TOPOLOGIES.decodeValue(bytes);
  }
}
