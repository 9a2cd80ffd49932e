package io.freshpipe.core.metadata.topic;

import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;

/** Identifies the positions of one {@link StreamTopic#generation} of a stream. */
public record TopicKey(int streamId, int generation) {
  public static TopicKey of(StreamSchema stream) {
    return new TopicKey(stream.id(), stream.getTopic().generation());
  }
}
