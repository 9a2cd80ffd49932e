package io.freshpipe.server.network;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.RemoteFiles;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** {@link RemoteFiles} over blocking sockets, with one connection for each listing or open file. */
public final class SocketRemoteFiles implements RemoteFiles {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int READ_TIMEOUT_MILLIS = 5000;
  // A silent peer would otherwise block every worker for a timeout on each of its partitions.
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final PeerDirectory directory;
  private final IntPredicate isPeerBlocked;
  private final Map<Integer, Long> timeoutNanosByNode = new ConcurrentHashMap<>();

  public SocketRemoteFiles(PeerDirectory directory, IntPredicate isPeerBlocked) {
    this.directory = directory;
    this.isPeerBlocked = isPeerBlocked;
  }

  @Override
  public List<FileStore.FileInfo> listFiles(int nodeId, String directoryName) throws IOException {
    try (Connection connection = new Connection(nodeId)) {
      ByteReader response = connection.sendFirstRequest(FileProtocol.LIST, directoryName);
      return response.readList(
          () -> new FileStore.FileInfo(response.readString(), response.readVarLong()));
    }
  }

  @Override
  public FileStore.Reader openFile(int nodeId, String name) throws IOException {
    Connection connection = new Connection(nodeId);
    try {
      connection.sizeBytes = connection.sendFirstRequest(FileProtocol.OPEN, name).readVarLong();
      return connection;
    } catch (IOException | RuntimeException exception) {
      connection.close();
      throw exception;
    }
  }

  private final class Connection implements FileStore.Reader {
    private final int nodeId;

    private final Socket socket = new Socket(Proxy.NO_PROXY);
    // The socket, or its TLS layer. Closing that layer could block, so only the socket is closed.
    private Socket stream = socket;
    private long sizeBytes;

    Connection(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public void readFully(long position, byte[] destination, int start, int length)
        throws IOException {
      for (int copiedBytes = 0; copiedBytes < length; ) {
        int chunkBytes = Math.min(FileProtocol.MAX_READ_BYTES, length - copiedBytes);
        ByteWriter request = new ByteWriter();
        request.writeByte(FileProtocol.READ);
        request.writeVarLong(position + copiedBytes);
        request.writeVarLong(chunkBytes);
        ByteReader response = sendRequest(request);
        System.arraycopy(
            response.getArray(),
            response.skipBytes(chunkBytes),
            destination,
            start + copiedBytes,
            chunkBytes);
        copiedBytes += chunkBytes;
      }
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }

    ByteReader sendFirstRequest(int code, String name) throws IOException {
      requireReachable();
      try {
        InetSocketAddress address = directory.resolveAddress(nodeId, /* prefersSeed= */ false);
        socket.connect(address, CONNECT_TIMEOUT_MILLIS);
        stream = directory.getSecurity().wrapPeerSocket(socket, address);
      } catch (IOException exception) {
        throw recordFailure(exception);
      }
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(CONNECT_TIMEOUT_MILLIS);
      String refusalReason =
          PeerHello.decodeReply(
              exchangeFrames(directory.createHello(nodeId, true, 0).encodeHello()));
      if (!refusalReason.isEmpty()) {
        throw new IOException("node " + nodeId + " refused the connection: " + refusalReason);
      }
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      ByteWriter request = new ByteWriter();
      request.writeByte(code);
      request.writeString(name);
      return sendRequest(request);
    }

    private ByteReader sendRequest(ByteWriter request) throws IOException {
      requireReachable();
      ByteReader response = new ByteReader(exchangeFrames(request));
      return switch (response.readByte()) {
        case FileProtocol.SUCCESS -> response;
        case FileProtocol.NOT_FOUND ->
            throw new NoSuchFileException(
                response.readString(), null, "not found on node " + nodeId);
        default -> throw new IOException("node " + nodeId + ": " + response.readString());
      };
    }

    private byte[] exchangeFrames(ByteWriter payload) throws IOException {
      ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + payload.getSize());
      frame.putInt(payload.getSize()).put(payload.getArray(), 0, payload.getSize());
      try {
        stream.getOutputStream().write(frame.array());
        DataInputStream input =
            new DataInputStream(new BufferedInputStream(stream.getInputStream()));
        int responseBytes = input.readInt();
        if (responseBytes < 0 || responseBytes > FileProtocol.MAX_RESPONSE_BYTES) {
          throw new IOException("invalid response length " + responseBytes);
        }
        byte[] response = new byte[responseBytes];
        input.readFully(response);
        return response;
      } catch (IOException exception) {
        throw recordFailure(exception);
      }
    }

    /** Closes the socket, since a late response would otherwise answer the next request. */
    private IOException recordFailure(IOException failure) throws IOException {
      socket.close();
      if (failure instanceof SocketTimeoutException) {
        timeoutNanosByNode.put(nodeId, System.nanoTime());
      }
      return new IOException("file transfer from node " + nodeId + " failed: " + failure, failure);
    }

    private void requireReachable() throws IOException {
      if (isPeerBlocked.test(nodeId)) {
        throw new IOException("node " + nodeId + " is blocked by an injected network fault");
      }
      Long timeoutNanos = timeoutNanosByNode.get(nodeId);
      if (timeoutNanos != null && System.nanoTime() - timeoutNanos < SUSPENSION_NANOS) {
        throw new IOException("a recent file transfer from node " + nodeId + " timed out");
      }
    }
  }
}
