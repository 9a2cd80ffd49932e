package io.freshpipe.server.network;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;

/** The requesting end of a {@link FileProtocol} connection. It blocks, and is not thread-safe. */
final class FileConnection implements Closeable {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int READ_TIMEOUT_MILLIS = 5000;

  // Closing the TLS layer could block, so only the socket below it is closed.
  private final Socket socket;
  private final DataInputStream input;
  private final OutputStream output;

  /** The peer's answer to a request that failed. The connection remains usable. */
  static final class RemoteFailure extends Exception {
    private static final long serialVersionUID = 1;
    final int status;

    RemoteFailure(int status, String message) {
      super(message);
      this.status = status;
    }
  }

  /** Connects {@code socket} to a node, and exchanges the hello. */
  FileConnection(Socket socket, PeerDirectory directory, int nodeId) throws IOException {
    this.socket = socket;
    InetSocketAddress address = directory.resolveAddress(nodeId, /* prefersSeed= */ false);
    socket.connect(address, CONNECT_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(CONNECT_TIMEOUT_MILLIS);
    Socket stream = directory.getSecurity().wrapPeerSocket(socket, address);
    input = new DataInputStream(new BufferedInputStream(stream.getInputStream()));
    output = stream.getOutputStream();
    sendRequest(directory.createHello(nodeId, true, 0).encodeHello());
    PeerHello.Reply reply = PeerHello.Reply.decodeReply(readBytes(readFrameLength()));
    String refusalReason = directory.checkReply(nodeId, reply);
    if (refusalReason != null) {
      throw new IOException("the connection with node " + nodeId + " is refused: " + refusalReason);
    }
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
  }

  void sendRequest(ByteWriter request) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + request.getSize());
    output.write(
        frame.putInt(request.getSize()).put(request.getArray(), 0, request.getSize()).array());
  }

  /** Requests a part of the open file. */
  void requestBytes(long position, int length) throws IOException {
    ByteWriter request = new ByteWriter();
    request.writeByte(FileProtocol.READ);
    request.writeVarLong(position);
    request.writeVarLong(length);
    sendRequest(request);
  }

  ByteReader receiveResult() throws IOException, RemoteFailure {
    return new ByteReader(readBytes(readResultLength()));
  }

  /** Starts a result of exactly {@code length} bytes, all of which must then be read or skipped. */
  void beginResult(int length) throws IOException, RemoteFailure {
    int resultLength = readResultLength();
    if (resultLength != length) {
      throw new IOException("a read of " + length + " bytes returned " + resultLength);
    }
  }

  void readResultBytes(byte[] destination, int start, int length) throws IOException {
    input.readFully(destination, start, length);
  }

  void skipResultBytes(int length) throws IOException {
    input.skipNBytes(length);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private int readResultLength() throws IOException, RemoteFailure {
    int resultLength = readFrameLength() - 1;
    int status = input.readUnsignedByte();
    if (status != FileProtocol.SUCCESS) {
      throw new RemoteFailure(status, new ByteReader(readBytes(resultLength)).readString());
    }
    return resultLength;
  }

  private int readFrameLength() throws IOException {
    int length = input.readInt();
    if (length < 1 || length > FileProtocol.MAX_RESPONSE_BYTES) {
      throw new IOException("invalid response length " + length);
    }
    return length;
  }

  private byte[] readBytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }
}
