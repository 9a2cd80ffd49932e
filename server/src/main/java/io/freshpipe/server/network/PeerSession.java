package io.freshpipe.server.network;

import io.freshpipe.core.consensus.transport.PeerIdentity;
import io.freshpipe.core.controller.ControlPlane;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one shard index with one peer. If both nodes dial, both send on the connection
 * that the lower id dialed, so that TCP acknowledgments travel with the replies. Owned by the event
 * loop.
 */
final class PeerSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerSession.class);
  private static final int MAX_QUEUED_BYTES = 256 << 10;
  private static final int MAX_QUEUED_TICKS = 10;
  // Attempts overlap: a new one finds a healed network soon, and an old one suits a long round
  // trip.
  private static final int DIAL_INTERVAL_TICKS = 2;

  // The replicas of a node that is silent for this long are replaced anyway.
  private static final int DUPLICATE_PROBE_TICKS =
      (int) (ControlPlane.DEFAULT_REPLACEMENT_DELAY.toMillis() / NettyPeerTransport.TICK_MILLIS);

  private final int peerId;
  private final int shardIndex;
  private final NettyPeerTransport transport;
  private final List<Channel> dialAttempts = new ArrayList<>();
  private final List<byte[]> queuedFrames = new ArrayList<>();
  private final ArrayDeque<String> recentFailures = new ArrayDeque<>();
  // For each new incarnation, the ticks left for the last connected process to answer a dial.
  private final Map<Long, Integer> probeTicksByIncarnation = new HashMap<>();

  // For each incarnation that was refused beside a sending process, the ticks since then.
  private final Map<Long, Integer> refusedTicksByIncarnation = new HashMap<>();
  private @Nullable PeerConnection dialed;
  private @Nullable PeerConnection accepted;
  private int queuedBytes;
  private int queuedTicks;
  private int ticksUntilDial;
  private boolean resolving;
  private boolean prefersSeed;
  private boolean isDialedAtFormerAddress;
  private boolean isRefused;

  PeerSession(int peerId, int shardIndex, NettyPeerTransport transport) {
    this.shardIndex = shardIndex;
    this.peerId = peerId;
    this.transport = transport;
  }

  boolean isWritable() {
    PeerConnection connection = selectConnection();
    if (connection == null) {
      maybeDial();
    }
    return connection != null && connection.channel.isWritable();
  }

  boolean isRefused() {
    return isRefused;
  }

  boolean isLosingPackets() {
    PeerConnection connection = selectConnection();
    return connection != null && connection.isLosingPackets();
  }

  void sendFrame(byte[] frame) {
    PeerConnection connection = selectConnection();
    if (connection != null) {
      connection.sendPeerFrame(frame);
      return;
    }
    if (queuedBytes < MAX_QUEUED_BYTES) {
      queuedFrames.add(frame);
      queuedBytes += frame.length;
    }
    maybeDial();
  }

  void deliverFrame(byte[] frame) {
    transport.deliverFrame(frame);
  }

  void onTick() {
    ticksUntilDial = Math.max(0, ticksUntilDial - 1);
    if (dialed != null) {
      dialed.onTick();
    }
    if (accepted != null) {
      accepted.onTick();
    }
    refusedTicksByIncarnation.replaceAll((_, ticks) -> ticks + 1);
    refusedTicksByIncarnation
        .entrySet()
        .removeIf(refusal -> tryResolveRefusal(refusal.getKey(), refusal.getValue()));
    probeTicksByIncarnation.replaceAll((_, ticks) -> Math.max(0, ticks - 1));
    if (probeTicksByIncarnation.values().stream().anyMatch(ticks -> ticks > 0)) {
      maybeDial();
    }
    if (!queuedFrames.isEmpty()) {
      maybeDial();
      if (++queuedTicks >= MAX_QUEUED_TICKS) {
        clearQueue();
      }
    }
  }

  /**
   * Returns false until the connected process has either outlived the refusal, or fallen silent.
   */
  private boolean tryResolveRefusal(long incarnation, int elapsedTicks) {
    PeerIdentity connected = transport.getDirectory().findLastIdentity(peerId);
    boolean isDuplicate =
        connected != null
            && connected.incarnation() != incarnation
            && Stream.concat(Stream.ofNullable(dialed), Stream.ofNullable(accepted))
                .anyMatch(connection -> connection.hasSentWithin(elapsedTicks));
    if (isDuplicate) {
      transport.getDirectory().recordDuplicate(incarnation);
    }
    return isDuplicate || elapsedTicks >= PeerConnection.HANDSHAKE_TIMEOUT_TICKS;
  }

  /** Adopts a connection that the peer dialed. The peer has abandoned its previous one. */
  void acceptConnection(PeerConnection connection) {
    if (accepted != null) {
      accepted.closeConnection();
    }
    accepted = connection;
    onEstablished(connection.getIdentity());
  }

  @Nullable String findRefusal(@Nullable PeerIdentity identity) {
    return transport.getDirectory().findRefusal(peerId, identity);
  }

  /** Returns why either end refuses a connection that this node dialed, or null. */
  @Nullable String checkReply(PeerHello.Reply reply) {
    String refusal = transport.getDirectory().checkReply(peerId, reply);
    if (refusal == null) {
      refusal = findDuplicateRefusal(reply.identity());
    }
    // A replaced process can resume at the seed address, and adopting it would retire the current
    // one.
    return refusal == null && isDialedAtFormerAddress && isNewProcess(reply.identity())
        ? probeLastProcess(reply.identity())
        : refusal;
  }

  /** Refuses a process that would replace one which is still sending; or returns null. */
  @Nullable String findDuplicateRefusal(@Nullable PeerIdentity identity) {
    if (identity == null
        || streamOtherConnections(identity).noneMatch(PeerConnection::hasRecentTraffic)) {
      return null;
    }
    refusedTicksByIncarnation.putIfAbsent(identity.incarnation(), 0);
    return "node %d is connected with another running process with node_id %d; stop one of the two"
        .formatted(transport.getDirectory().getNodeId(), peerId);
  }

  /**
   * Returns whether the last connection of any shard was with another process than {@code
   * identity}.
   */
  boolean isNewProcess(@Nullable PeerIdentity identity) {
    PeerIdentity lastIdentity = transport.getDirectory().findLastIdentity(peerId);
    return identity != null
        && lastIdentity != null
        && identity.incarnation() != lastIdentity.incarnation();
  }

  /** Returns whether another process than the sender may be running at the peer's known address. */
  boolean needsProbe(PeerHello hello) {
    return transport.getDirectory().findLastIdentity(peerId) == null
        ? transport.getDirectory().mayBelongToCopy(hello.sender())
        : isNewProcess(hello.identity());
  }

  /**
   * Dials the peer's known address before a new process may replace the last one, whose silence on
   * an idle link proves nothing. The process that answers is connected. Returns why to refuse
   * {@code identity} meanwhile, or null if the dial was refused or has timed out. A process that
   * has run beside the last one was not started to replace it, so its timeout is long.
   */
  @Nullable String probeLastProcess(@Nullable PeerIdentity identity) {
    if (identity == null) {
      return null;
    }
    boolean isDuplicate = transport.getDirectory().isDuplicate(identity.incarnation());
    Integer remainingTicks =
        probeTicksByIncarnation.putIfAbsent(
            identity.incarnation(),
            isDuplicate ? DUPLICATE_PROBE_TICKS : PeerConnection.HANDSHAKE_TIMEOUT_TICKS);
    if (remainingTicks == null) {
      streamOtherConnections(identity).forEach(PeerConnection::closeConnection);
      ticksUntilDial = 0;
      // maybeDial inverts this, so the stored address is first.
      prefersSeed = true;
      maybeDial();
    } else if (remainingTicks == 0) {
      return null;
    }
    return "node %d is checking whether the previous process with node_id %d still runs%s"
        .formatted(
            transport.getDirectory().getNodeId(),
            peerId,
            isDuplicate ? "; to replace it now, stop it, or restart this process" : "");
  }

  void onEstablished(@Nullable PeerIdentity identity) {
    if (identity != null
        && transport.getDirectory().findLastIdentity(peerId) != null
        && !isNewProcess(identity)) {
      // The last process has answered the probes.
      probeTicksByIncarnation.keySet().forEach(transport.getDirectory()::recordDuplicate);
    }
    transport.getDirectory().recordIdentity(peerId, identity);
    probeTicksByIncarnation.clear();
    streamOtherConnections(identity).forEach(PeerConnection::closeConnection);
    isRefused = false;
    if (!recentFailures.isEmpty()) {
      LOGGER.info("Connected with node {}", peerId);
      recentFailures.clear();
    }
    List<byte[]> frames = List.copyOf(queuedFrames);
    clearQueue();
    frames.forEach(this::sendFrame);
  }

  /**
   * Logs a failure unless it repeats one of the last two, which is one for each of a peer's
   * addresses.
   */
  void reportFailure(String reason) {
    if (!recentFailures.contains(reason)) {
      LOGGER.info("No connection with node {}: {}", peerId, reason);
      recentFailures.addLast(reason);
      if (recentFailures.size() > 2) {
        recentFailures.removeFirst();
      }
    }
  }

  private @Nullable PeerConnection selectConnection() {
    boolean canUseDialed = dialed != null && dialed.isUsable();
    boolean canUseAccepted = accepted != null && accepted.isUsable();
    if (canUseDialed && (!canUseAccepted || transport.getDirectory().getNodeId() < peerId)) {
      return dialed;
    }
    return canUseAccepted ? accepted : null;
  }

  private Stream<PeerConnection> streamOtherConnections(@Nullable PeerIdentity identity) {
    return Stream.concat(Stream.ofNullable(dialed), Stream.ofNullable(accepted))
        .filter(connection -> connection.isToOtherProcess(identity));
  }

  private void clearQueue() {
    queuedFrames.clear();
    queuedBytes = 0;
    queuedTicks = 0;
  }

  private boolean hasDialedConnection() {
    return dialed != null && !dialed.isClosed();
  }

  private void maybeDial() {
    if (ticksUntilDial > 0 || resolving || hasDialedConnection()) {
      return;
    }
    ticksUntilDial = DIAL_INTERVAL_TICKS;
    resolving = true;
    // The stored address is outdated if all nodes have moved, and the configured one if one has.
    prefersSeed = !prefersSeed;
    transport.resolveAddress(
        peerId,
        prefersSeed,
        address -> {
          resolving = false;
          dialAddress(address);
        },
        failure -> {
          resolving = false;
          reportFailure(failure.toString());
        });
  }

  private void dialAddress(InetSocketAddress address) {
    long startNanos = System.nanoTime();
    boolean isStoredAddress = !prefersSeed;
    ChannelFuture attempt = transport.connectAddress(address);
    dialAttempts.add(attempt.channel());
    ChannelFuture _ =
        attempt.addListener(
            _ -> {
              boolean superseded = !dialAttempts.remove(attempt.channel()) || hasDialedConnection();
              if (superseded) {
                ChannelFuture _ = attempt.channel().close();
              } else if (attempt.isSuccess()) {
                isDialedAtFormerAddress =
                    !isStoredAddress && transport.getDirectory().hasLeftSeedAddress(peerId);
                transport
                    .getDirectory()
                    .getSecurity()
                    .dialPeer(attempt.channel().pipeline(), address);
                sendHello(
                    attempt.channel(),
                    (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
              } else {
                isRefused =
                    attempt.cause() instanceof ConnectException
                        && !(attempt.cause() instanceof ConnectTimeoutException);
                if (isRefused && isStoredAddress) {
                  probeTicksByIncarnation.replaceAll((_, _) -> 0);
                }
                reportFailure("cannot connect to " + address);
              }
            });
  }

  private void sendHello(Channel channel, int connectMillis) {
    dialAttempts.clear();
    PeerConnection connection = new PeerConnection(channel, this, false, connectMillis);
    dialed = connection;
    channel.pipeline().addLast(connection);
    connection.sendFrame(
        transport
            .getDirectory()
            .createHello(peerId, false, connectMillis)
            .withShardIndex(shardIndex)
            .encodeHello());
  }
}
