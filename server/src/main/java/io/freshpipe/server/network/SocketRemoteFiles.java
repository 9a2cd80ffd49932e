package io.freshpipe.server.network;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.RemoteFiles;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.server.network.FileConnection.RemoteFailure;
import java.io.Closeable;
import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * {@link RemoteFiles} over blocking sockets. A listing or an open file has a connection to itself,
 * and then leaves it to the next one, which saves three round trips and a TLS handshake.
 */
public final class SocketRemoteFiles implements RemoteFiles {
  // A silent peer would otherwise block every worker for a timeout on each of its partitions.
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(5);
  // Shorter than a node's restart, so an idle connection is rarely to an earlier process.
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_IDLE_COUNT = 32;

  private final PeerDirectory directory;
  private final IntPredicate isPeerBlocked;
  private final IntPredicate isPeerRemote;
  private final Map<Integer, TransferWindow> windowsByNode = new ConcurrentHashMap<>();
  private final Map<Integer, Long> timeoutNanosByNode = new ConcurrentHashMap<>();
  // Oldest first. Guarded by this.
  private final List<IdleConnection> idleConnections = new ArrayList<>();

  private record IdleConnection(int nodeId, FileConnection connection, long sinceNanos) {}

  private interface Exchange<T> {
    T run(FileConnection connection) throws IOException, RemoteFailure;
  }

  /** {@code isPeerRemote} tells whether a node may be in another region. */
  public SocketRemoteFiles(
      PeerDirectory directory, IntPredicate isPeerBlocked, IntPredicate isPeerRemote) {
    this.isPeerRemote = isPeerRemote;
    this.directory = directory;
    this.isPeerBlocked = isPeerBlocked;
  }

  @Override
  public List<FileStore.FileInfo> listFiles(int nodeId, String directoryName) throws IOException {
    try (Session session = new Session(nodeId)) {
      ByteReader response = session.sendNameRequest(FileProtocol.LIST, directoryName);
      return response.readList(
          () -> new FileStore.FileInfo(response.readString(), response.readVarLong()));
    }
  }

  @Override
  public FileStore.Reader openFile(int nodeId, String name) throws IOException {
    Session session = new Session(nodeId);
    try {
      long sizeBytes = session.sendNameRequest(FileProtocol.OPEN, name).readVarLong();
      RemoteChunkSource chunks =
          isPeerRemote.test(nodeId)
              ? windowsByNode.computeIfAbsent(nodeId, _ -> new TransferWindow(System.nanoTime()))
              : new ReadAhead(sizeBytes);
      return new RemoteReader(session, sizeBytes, chunks);
    } catch (IOException | RuntimeException exception) {
      session.close();
      throw exception;
    }
  }

  private synchronized @Nullable FileConnection takeIdleConnection(int nodeId) throws IOException {
    closeSurplusConnections();
    for (int index = idleConnections.size() - 1; index >= 0; index--) {
      if (idleConnections.get(index).nodeId() == nodeId) {
        return idleConnections.remove(index).connection();
      }
    }
    return null;
  }

  private synchronized void addIdleConnection(int nodeId, FileConnection connection)
      throws IOException {
    idleConnections.add(new IdleConnection(nodeId, connection, System.nanoTime()));
    closeSurplusConnections();
  }

  private void closeSurplusConnections() throws IOException {
    while (idleConnections.size() > MAX_IDLE_COUNT
        || (!idleConnections.isEmpty()
            && System.nanoTime() - idleConnections.getFirst().sinceNanos() > MAX_IDLE_NANOS)) {
      idleConnections.removeFirst().connection().close();
    }
  }

  private FileConnection openConnection(int nodeId) throws IOException {
    Socket socket = new Socket(Proxy.NO_PROXY);
    try {
      return new FileConnection(socket, directory, nodeId);
    } catch (IOException exception) {
      socket.close();
      throw recordFailure(nodeId, exception);
    } catch (RuntimeException exception) {
      socket.close();
      throw exception;
    }
  }

  private IOException recordFailure(int nodeId, IOException failure) {
    if (failure instanceof SocketTimeoutException) {
      timeoutNanosByNode.put(nodeId, System.nanoTime());
    }
    return new IOException("file transfer from node " + nodeId + " failed: " + failure, failure);
  }

  private void requireReachable(int nodeId) throws IOException {
    if (isPeerBlocked.test(nodeId)) {
      throw new IOException(
          "node " + nodeId + " is revoked, or blocked by an injected network fault");
    }
    Long timeoutNanos = timeoutNanosByNode.get(nodeId);
    if (timeoutNanos != null && System.nanoTime() - timeoutNanos < SUSPENSION_NANOS) {
      throw new IOException("a recent file transfer from node " + nodeId + " timed out");
    }
  }

  /** The exclusive use of one connection. */
  private final class Session implements Closeable {
    private final int nodeId;
    // Null after a failure, and once another session may have it.
    private @Nullable FileConnection connection;

    Session(int nodeId) throws IOException {
      this.nodeId = nodeId;
      requireReachable(nodeId);
      FileConnection idleConnection = takeIdleConnection(nodeId);
      connection = idleConnection == null ? openConnection(nodeId) : idleConnection;
    }

    ByteReader sendNameRequest(int code, String name) throws IOException {
      ByteWriter request = new ByteWriter();
      request.writeByte(code);
      request.writeString(name);
      return runExchange(
          current -> {
            current.sendRequest(request);
            return current.receiveResult();
          });
    }

    <T> T runExchange(Exchange<T> exchange) throws IOException {
      requireReachable(nodeId);
      FileConnection current = connection;
      if (current == null) {
        throw new IOException("the file transfer from node " + nodeId + " has ended");
      }
      try {
        return exchange.run(current);
      } catch (RemoteFailure failure) {
        throw failure.status == FileProtocol.NOT_FOUND
            ? new NoSuchFileException(failure.getMessage(), null, "not found on node " + nodeId)
            : new IOException("node " + nodeId + ": " + failure.getMessage(), failure);
      } catch (IOException exception) {
        // A late response would otherwise answer the next request.
        abort();
        throw recordFailure(nodeId, exception);
      }
    }

    /** Ends the connection, which has an unread response. */
    void abort() throws IOException {
      try (FileConnection _ = connection) {
        connection = null;
      }
    }

    @Override
    public void close() throws IOException {
      FileConnection current = connection;
      connection = null;
      if (current == null) {
        return;
      }
      ByteWriter request = new ByteWriter();
      request.writeByte(FileProtocol.CLOSE);
      try {
        current.sendRequest(request);
      } catch (IOException _) {
        // The peer has gone, which closed its file too.
        current.close();
        return;
      }
      addIdleConnection(nodeId, current);
    }
  }

  private record RemoteReader(Session session, long sizeBytes, RemoteChunkSource chunks)
      implements FileStore.Reader {
    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public void readFully(long position, byte[] destination, int start, int length)
        throws IOException {
      for (int copiedBytes = 0; copiedBytes < length; ) {
        int skippedBytes = copiedBytes;
        copiedBytes +=
            session.runExchange(
                connection ->
                    chunks.readBytes(
                        connection,
                        position + skippedBytes,
                        destination,
                        start + skippedBytes,
                        length - skippedBytes));
      }
    }

    @Override
    public void close() throws IOException {
      if (chunks.hasPendingResult()) {
        session.abort();
      }
      session.close();
    }
  }
}
