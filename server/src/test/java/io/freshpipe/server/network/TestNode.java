package io.freshpipe.server.network;

import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import io.freshpipe.server.process.SystemClock;
import io.freshpipe.server.security.TransportSecurity;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A node's network stack on loopback, with a queue in place of the core. */
final class TestNode implements AutoCloseable {
  final BlockingQueue<byte[]> receivedFrames = new LinkedBlockingQueue<>();
  final Set<Integer> blockedPeers = ConcurrentHashMap.newKeySet();
  final Set<Integer> remotePeers = ConcurrentHashMap.newKeySet();
  volatile boolean isDecoderFailing;
  final DiskFileStore files;
  final NodeLoop loop;
  final NettyPeerTransport transport;
  final SocketRemoteFiles remoteFiles;
  final PeerDirectory peers;
  final int peerPort;

  private final EventLoopGroup nodeLoops = Sockets.createEventLoops("test-node", 1);
  private final EventLoopGroup fileLoops = Sockets.createEventLoops("test-files", 1);
  private final Queue<Throwable> failures = new LinkedBlockingQueue<>();
  private final DataDirectory directory;

  TestNode(Path root, String clusterId, int nodeId, int port) throws IOException {
    this(root, clusterId, nodeId, port, List.of());
  }

  TestNode(Path root, String clusterId, int nodeId, int port, List<NodeAddress> seeds)
      throws IOException {
    directory = DataDirectory.openDirectory(root.resolve(clusterId + nodeId), clusterId, nodeId);
    files = new DiskFileStore(directory, 0);
    loop = new NodeLoop(nodeLoops.next(), new SystemClock(), failures::add);
    // The advertised address does not parse, so a peer can answer only on the accepted connection.
    peers =
        new PeerDirectory(
            clusterId,
            directory.readFoundingDescription(),
            new NodeAddress(nodeId, "", "", "", ""),
            seeds,
            TransportSecurity.PLAINTEXT);
    transport = new NettyPeerTransport(loop, peers);
    remoteFiles = new SocketRemoteFiles(peers, blockedPeers::contains, remotePeers::contains);
    loop.startNode(() -> Long.MAX_VALUE);
    peerPort =
        getPort(
            transport.bindListener(
                createLoopbackAddress(port),
                this::decodeFrame,
                new FileServer(files, fileLoops, blockedPeers::contains, () -> {})));
  }

  static InetSocketAddress createLoopbackAddress(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  static int getPort(Channel listener) {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private Runnable decodeFrame(byte[] frame) {
    if (isDecoderFailing) {
      throw new MalformedDataException("the frame is malformed");
    }
    return () -> receivedFrames.add(frame);
  }

  void addPeer(int nodeId, int port) {
    peers.updateAddress(
        new NodeAddress(
            nodeId, InetAddress.getLoopbackAddress().getHostAddress() + ":" + port, "", "", ""));
  }

  void sendFrame(int nodeId, byte[] frame) {
    loop.execute(() -> transport.sendFrame(nodeId, frame));
  }

  @Override
  public void close() throws IOException {
    List<Throwable> failuresWhileRunning = List.copyOf(failures);
    nodeLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    fileLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    directory.close();
    if (!failuresWhileRunning.isEmpty()) {
      throw new AssertionError("the event loop failed", failuresWhileRunning.getFirst());
    }
  }
}
