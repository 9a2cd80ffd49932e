package io.freshpipe.server.network;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.server.disk.BulkReader;
import io.freshpipe.server.disk.DiskFileStore;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.Semaphore;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Serves the file store to peers, on threads that may block on the disk. */
public final class FileServer {
  private static final int MAX_CONNECTION_COUNT = 2048;
  private static final int HEADER_BYTES = Integer.BYTES + 1;
  // A throttled task can hold a file open for a long time between two reads.
  private static final int IDLE_TIMEOUT_SECONDS = 600;

  private final DiskFileStore files;
  private final EventLoopGroup eventLoops;
  private final IntPredicate isPeerBlocked;
  private final Runnable beforeRead;
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);

  /** {@code beforeRead} runs before each read of the disk, and may block to delay it. */
  public FileServer(
      DiskFileStore files,
      EventLoopGroup eventLoops,
      IntPredicate isPeerBlocked,
      Runnable beforeRead) {
    this.beforeRead = beforeRead;
    this.files = files;
    this.eventLoops = eventLoops;
    this.isPeerBlocked = isPeerBlocked;
  }

  /** Moves a connection whose hello is valid from the node's event loop to this server's. */
  void acceptConnection(Channel channel, int peerId, PeerHello.Reply reply) {
    if (isPeerBlocked.test(peerId) || !connectionPermits.tryAcquire()) {
      ChannelFuture _ = channel.close();
      return;
    }
    ChannelFuture _ = channel.closeFuture().addListener(_ -> connectionPermits.release());
    Sockets.moveChannel(channel, eventLoops.next(), () -> startServing(channel, peerId, reply));
  }

  private void startServing(Channel channel, int peerId, PeerHello.Reply reply) {
    ServedConnection connection = new ServedConnection(channel, peerId);
    channel.pipeline().addLast(new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS), connection);
    connection.sendFrame(reply.encodeReply());
  }

  private final class ServedConnection extends FrameHandler {
    private final int peerId;

    private @Nullable BulkReader openFile;

    ServedConnection(Channel channel, int peerId) {
      super(channel);
      this.peerId = peerId;
    }

    @Override
    int getMaxFrameBytes() {
      return MAX_HANDSHAKE_BYTES;
    }

    @Override
    void onFrame(byte[] payload) {
      // An unwritable connection has not read the previous response, which bounds the buffering.
      if (isPeerBlocked.test(peerId) || !channel.isWritable()) {
        closeConnection();
        return;
      }
      try {
        serveRequest(new ByteReader(payload));
      } catch (IOException exception) {
        ByteWriter response = new ByteWriter();
        response.writeByte(
            exception instanceof NoSuchFileException
                ? FileProtocol.NOT_FOUND
                : FileProtocol.FAILURE);
        response.writeString(String.valueOf(exception.getMessage()));
        sendFrame(response);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      closeFile();
    }

    private void serveRequest(ByteReader request) throws IOException {
      int code = request.readByte();
      ByteWriter response = new ByteWriter();
      response.writeByte(FileProtocol.SUCCESS);
      if (code == FileProtocol.LIST) {
        response.writeList(
            files.listFiles(request.readString()),
            file -> {
              response.writeString(file.name());
              response.writeVarLong(file.sizeBytes());
            });
        sendFrame(response);
      } else if (code == FileProtocol.OPEN && openFile == null) {
        openFile = files.openBulkReader(request.readString());
        response.writeVarLong(openFile.getSizeBytes());
        sendFrame(response);
      } else if (code == FileProtocol.READ && openFile != null) {
        sendContents(openFile, request.readVarLong(), parseReadLength(request));

      } else if (code == FileProtocol.CLOSE) {
        closeFile();
      } else {
        throw new MalformedDataException("unexpected file request code " + code);
      }
    }

    private static int parseReadLength(ByteReader request) throws IOException {
      int length = request.readVarInt();
      if (length > FileProtocol.MAX_READ_BYTES) {
        throw new IOException(
            "a read of " + length + " bytes exceeds the limit of " + FileProtocol.MAX_READ_BYTES);
      }
      return length;
    }

    /** The disk fills the buffer that the socket sends, with the frame's header in front. */
    private void sendContents(BulkReader file, long position, int length) throws IOException {
      beforeRead.run();
      int bufferBytes = file.computeBufferBytes(length);
      ByteBuf frame = channel.alloc().directBuffer(HEADER_BYTES + bufferBytes);
      try {
        int frameStart =
            file.readFully(position, length, frame.nioBuffer(HEADER_BYTES, bufferBytes));
        frame.setIndex(frameStart, frameStart).writeInt(1 + length).writeByte(FileProtocol.SUCCESS);
        sendBuffer(frame.writerIndex(frame.writerIndex() + length).retain());
      } finally {
        frame.release();
      }
    }

    /** A failure has no response to travel in, so it closes the connection. */
    private void closeFile() {
      try (BulkReader _ = openFile) {
        openFile = null;

      } catch (IOException _) {
        closeConnection();
      }
    }
  }
}
