package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.core.metadata.topic.TopicState;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.HistoryId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first history id that release 0.3.0 gave a cluster which it restored. The id is a hash of
 * that release's encoding, so the records below must not change.
 */
final class LegacyStateId {
  private static final int SNAPSHOT_FORMAT_VERSION = 0x54;
  private static final RecordCodec<Snapshot> SNAPSHOTS =
      new RecordCodec<>("topic snapshot", SNAPSHOT_FORMAT_VERSION, Snapshot.class);

  @SuppressWarnings("ArrayRecordComponent") // The bytes are only encoded.
  record Snapshot(List<Topic> states, byte[] otherState) {}

  record Topic(
      TopicKey key,
      String topicId,
      Map<Integer, TopicState.LoadRange> loadRanges,
      Map<Integer, TopicPosition> positions,
      @Nullable String loss) {}

  private LegacyStateId() {}

  /** Requires that {@code point} is the end of a continuous upload, and not a backup. */
  static HistoryId computeId(RestorePoint point) throws IOException {
    List<Topic> topics =
        point.listTopicStates().stream()
            .map(
                state ->
                    new Topic(
                        state.key(),
                        state.topicId(),
                        state.loadRanges(),
                        state.positions(),
                        state.loss()))
            .toList();
    byte[] metadata = UploadHistory.readMetadataBytes(point.store(), point.metadata());
    ByteWriter state = new ByteWriter();
    state.writeBytes(SNAPSHOTS.encodeValue(new Snapshot(topics, metadata)));
    return point.hashState(state);
  }
}
