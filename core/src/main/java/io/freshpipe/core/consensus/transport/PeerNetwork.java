package io.freshpipe.core.consensus.transport;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.base.runtime.NodeRuntime;
import io.freshpipe.core.base.runtime.PeerTransport;
import io.freshpipe.core.base.runtime.ShardId;
import io.freshpipe.core.consensus.raft.FrameStamp;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.ClockHistory;
import io.freshpipe.protocol.message.ClockBaselines;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Coalesces all of a shard's messages into one frame for each peer and flush. */
public final class PeerNetwork {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);
  private static final int MAX_FRAME_ENTRY_BYTES = 4 << 20;
  private static final long READING_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final PeerChannel[] CHANNELS = PeerChannel.values();

  private final int nodeId;
  private final long incarnation;
  private final ShardId shard;
  private final NodeClock clock;
  private final PeerTransport transport;
  private final IntPredicate isPeerBlocked;
  private final ClusterClock clusterClock;
  private final Map<Integer, PeerLink> links = new ConcurrentHashMap<>();
  private final List<PeerLink> scheduledLinks = new ArrayList<>();
  private long sentFrameCount;
  private long sentBytes;
  private List<Integer> partitionPeerIds = List.of();
  private long readingsCheckedNanos;

  /** Receives the contents of valid frames. */
  public interface Receiver {
    /** Returns whether to accept a frame. A refused one has no effect. */
    boolean admitFrame(int peerId, MetadataStamp metadata);

    /** Reports a peer's new incarnation, before any of its messages. */
    void onPeerRestarted(int peerId);

    /**
     * Reports, before any of its messages, that a peer's new incarnation has known another process
     * of this node. Either process may be a superseded one.
     */
    void onIncarnationConflict(int peerId);

    void onPeerMetadata(FrameStamp stamp, MetadataStamp metadata);

    /** Reads exactly one message, changes no state, and returns the action that applies it. */
    Consumer<FrameStamp> decodeMessage(PeerChannel channel, ByteReader reader);
  }

  public PeerNetwork(
      int nodeId,
      long incarnation,
      ShardId shard,
      NodeRuntime runtime,
      IntPredicate isPeerBlocked) {
    this.nodeId = nodeId;
    this.incarnation = incarnation;
    this.shard = shard;
    this.clock = runtime.clock();
    this.transport = runtime.transport();
    this.isPeerBlocked = isPeerBlocked;
    this.clusterClock = new ClusterClock(clock);
  }

  /** Returns the incarnation of a new process, for all of its shards. */
  public static long drawIncarnation(RandomGenerator random) {
    return random.nextLong(PeerLink.NO_INCARNATION + 1, Long.MAX_VALUE);
  }

  public static ShardId readSenderShard(byte[] frame) {
    return PeerLink.Header.readShard(new ByteReader(frame));
  }

  public long getIncarnation() {
    return incarnation;
  }

  /** Returns the incarnation of each of {@code nodeIds} that is this node or an adopted peer. */
  public Map<Integer, Long> getIncarnations(List<Integer> nodeIds) {
    Map<Integer, Long> incarnations = new TreeMap<>();
    for (int id : nodeIds) {
      long adopted = id == nodeId ? incarnation : getLink(id).getAdoptedIncarnation();
      if (adopted != PeerLink.NO_INCARNATION) {
        incarnations.put(id, adopted);
      }
    }
    return incarnations;
  }

  /**
   * Returns whether a later process has replaced a peer's incarnation. Any thread may call this.
   */
  public boolean isRetired(int peerId, long peerIncarnation) {
    PeerLink link = links.get(peerId);
    return link != null && link.isRetired(peerIncarnation);
  }

  /** Makes a peer send a frame, even if it has no message to send. */
  public void requestFrame(int peerId) {
    PeerLink link = getLink(peerId);
    link.requestAnswer();
    scheduleFrame(link);
  }

  /** Returns the latest reading of this node's clock that a peer has echoed, or 0. */
  public long getReceivedEchoNanos(int peerId) {
    return getLink(peerId).getReceivedEchoNanos();
  }

  public ClockHistory getClockHistory(int peerId) {
    return getLink(peerId).getClockHistory();
  }

  public ClusterClock getClusterClock() {
    return clusterClock;
  }

  /**
   * Returns each peer's last clock reading, if any, that arrived before the local {@code nanos}.
   */
  public List<ClockBaselines.Peer> listReadingsBefore(List<Integer> peerIds, long nanos) {
    List<ClockBaselines.Peer> readings = new ArrayList<>(peerIds.size());
    for (int peerId : peerIds) {
      PeerLink link = getLink(peerId);
      ClockHistory.Reading reading = link.getClockHistory().findReadingBefore(nanos);
      if (reading != null) {
        readings.add(
            new ClockBaselines.Peer(peerId, link.getAdoptedIncarnation(), reading.peerNanos()));
      }
    }
    return readings;
  }

  public long getSentFrameCount() {
    return sentFrameCount;
  }

  public long getSentBytes() {
    return sentBytes;
  }

  /** Sets the nodes that share a partition with this one. */
  public void setPartitionPeers(List<Integer> peerIds) {
    partitionPeerIds = peerIds;
  }

  /**
   * Requests a frame from each silent peer that shares a partition, such as another follower. The
   * age of its last clock reading at a proof instant adds to the bounds of that proof.
   */
  public void refreshClockReadings(long nowNanos) {
    if (nowNanos - readingsCheckedNanos >= READING_CHECK_INTERVAL_NANOS) {
      for (int peerId : partitionPeerIds) {
        if (!getLink(peerId).getClockHistory().hasReadingSince(readingsCheckedNanos)) {
          requestFrame(peerId);
        }
      }
      readingsCheckedNanos = nowNanos;
    }
  }

  /** Recomputes cluster time, and requests the clock samples that are due. */
  public void updateClusterClock() {
    clusterClock.updateMedian();
    clusterClock.takeDueVoterIds().forEach(this::requestFrame);
  }

  /**
   * Starts a message in the next frame for a peer, and returns the buffer for its body. The body
   * may end with optional fields ({@link ByteWriter#writeField}), which an older release skips.
   */
  public ByteWriter beginMessage(int peerId, PeerChannel channel) {
    PeerLink link = getLink(peerId);
    scheduleFrame(link);
    return link.beginMessage(channel);
  }

  public boolean canSendEntries(int peerId) {
    return getLink(peerId).getMessageBytes() < MAX_FRAME_ENTRY_BYTES
        && transport.isWritable(peerId);
  }

  public boolean hasScheduledFrames() {
    return !scheduledLinks.isEmpty();
  }

  /** Sends the scheduled frames, and returns their number. */
  public int sendFrames(MetadataStamp metadata) {
    int frameCount = scheduledLinks.size();
    for (PeerLink link : scheduledLinks) {
      byte[] frame = link.takeFrame(nodeId, clock, metadata);
      if (!isPeerBlocked.test(link.getPeerId())) {
        transport.sendFrame(link.getPeerId(), frame);
        sentBytes += frame.length;
      }
    }
    scheduledLinks.clear();
    sentFrameCount += frameCount;
    return frameCount;
  }

  /** Sends one message in a frame of its own, ahead of those that wait for the next flush. */
  public void sendImmediately(
      int peerId, PeerChannel channel, Consumer<ByteWriter> bodyWriter, MetadataStamp metadata) {
    if (isPeerBlocked.test(peerId) || !transport.isWritable(peerId)) {
      return;
    }
    ByteWriter message = new ByteWriter();
    int start = message.beginDelimited();
    message.writeCode(channel);
    bodyWriter.accept(message);
    getLink(peerId).writeFrameFields(message);
    message.endDelimited(start);
    byte[] frame = getLink(peerId).createFrame(message, nodeId, clock, metadata);
    transport.sendFrame(peerId, frame);
    sentBytes += frame.length;
    sentFrameCount++;
  }

  /** Decodes a whole frame without changing any state, and returns the action that applies it. */
  public Runnable decodeFrame(byte[] frame, Receiver receiver) {
    ByteReader reader = new ByteReader(frame);
    PeerLink.Header header = PeerLink.Header.readFrom(reader);
    List<Consumer<FrameStamp>> messages = new ArrayList<>();
    while (reader.hasRemaining()) {
      int frameLimit = reader.beginDelimited();
      messages.add(receiver.decodeMessage(reader.readCode(CHANNELS), reader));
      if (reader.seekField(PeerLink.RETIREMENT_TAG)) {
        messages.addFirst(stamp -> checkConflict(stamp.senderId(), receiver));
      }
      reader.endDelimited(frameLimit);
    }
    return () -> applyFrame(header, messages, receiver);
  }

  private void applyFrame(
      PeerLink.Header header, List<Consumer<FrameStamp>> messages, Receiver receiver) {
    int peerId = header.senderId();
    if (isPeerBlocked.test(peerId) || !receiver.admitFrame(peerId, header.metadata())) {
      return;
    }
    long nowNanos = clock.getMonotonicNanos();
    PeerLink link = getLink(peerId);
    switch (link.receiveHeader(header, nowNanos)) {
      case IGNORED -> {
        return;
      }
      case CHALLENGED -> {
        scheduleFrame(link);
        return;
      }
      case ADOPTED -> {
        scheduleFrame(link);
        clusterClock.onPeerRestarted(peerId);
        receiver.onPeerRestarted(peerId);
      }
      case ACCEPTED -> {
        // The answer to the adopting frame may have been lost, and no other frame may be due.
        if (header.needsAnswer()) {
          scheduleFrame(link);
        }
      }
    }
    FrameStamp stamp =
        new FrameStamp(peerId, header.shard(), link.getPeerNanos(), header.echoNanos(), nowNanos);
    clusterClock.addSample(stamp, header.wallMillis());
    link.getClockHistory().addReading(header.senderNanos(), header.echoNanos(), nowNanos);
    if (link.getSuspensionDetector().recordFrame(stamp)) {
      clusterClock.recordTimeLoss(peerId);
      requestFrame(peerId);
    }
    clusterClock.compareMonotonicClock(stamp, link.getSuspensionDetector().getMaxOffsetNanos());
    if (header.needsAnswer() && clusterClock.isTrusted()) {
      clusterClock.writeTime(beginMessage(peerId, PeerChannel.CLUSTER_TIME));
    }
    receiver.onPeerMetadata(stamp, header.metadata());
    messages.forEach(message -> message.accept(stamp));
  }

  private void checkConflict(int peerId, Receiver receiver) {
    if (getLink(peerId).detectConflict()) {
      LOGGER.error(
          "Node {} or node {} has had two live processes; their groups repeat the restart rule",
          nodeId,
          peerId);
      receiver.onIncarnationConflict(peerId);
    }
  }

  private PeerLink getLink(int peerId) {
    return links.computeIfAbsent(peerId, id -> new PeerLink(id, incarnation, shard));
  }

  private void scheduleFrame(PeerLink link) {
    if (link.markScheduled()) {
      scheduledLinks.add(link);
    }
  }
}
