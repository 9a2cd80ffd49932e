package io.freshpipe.server.network;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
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
  // A throttled task can hold a file open for a long time between two reads.
  private static final int IDLE_TIMEOUT_SECONDS = 600;

  private final FileStore files;
  private final EventLoopGroup eventLoops;
  private final IntPredicate isPeerBlocked;
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);

  public FileServer(FileStore files, EventLoopGroup eventLoops, IntPredicate isPeerBlocked) {
    this.files = files;
    this.eventLoops = eventLoops;
    this.isPeerBlocked = isPeerBlocked;
  }

  /** Moves a connection whose hello is valid from the node's event loop to this server's. */
  void acceptConnection(Channel channel, int peerId) {
    if (isPeerBlocked.test(peerId) || !connectionPermits.tryAcquire()) {
      ChannelFuture _ = channel.close();
      return;
    }
    ChannelFuture _ = channel.closeFuture().addListener(_ -> connectionPermits.release());
    ChannelFuture _ =
        channel
            .deregister()
            .addListener(
                _ -> {
                  ChannelFuture _ =
                      eventLoops.register(channel).addListener(_ -> startServing(channel, peerId));
                });
  }

  private void startServing(Channel channel, int peerId) {
    FileConnection connection = new FileConnection(channel, peerId);
    channel.pipeline().addLast(new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS), connection);
    connection.sendFrame(PeerHello.encodeReply(""));
  }

  private final class FileConnection extends FrameHandler {
    private final int peerId;
    private FileStore.@Nullable Reader openFile;

    FileConnection(Channel channel, int peerId) {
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
      ByteWriter response = new ByteWriter();
      try {
        response.writeByte(FileProtocol.SUCCESS);
        serveRequest(new ByteReader(payload), response);
      } catch (IOException exception) {
        response.truncate(0);
        response.writeByte(
            exception instanceof NoSuchFileException
                ? FileProtocol.NOT_FOUND
                : FileProtocol.FAILURE);
        response.writeString(String.valueOf(exception.getMessage()));
      }
      sendFrame(response);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      if (openFile != null) {
        openFile.close();
      }
    }

    private void serveRequest(ByteReader request, ByteWriter response) throws IOException {
      int code = request.readByte();
      if (code == FileProtocol.LIST) {
        response.writeList(
            files.listFiles(request.readString()),
            file -> {
              response.writeString(file.name());
              response.writeVarLong(file.sizeBytes());
            });
      } else if (code == FileProtocol.OPEN && openFile == null) {
        openFile = files.openFile(request.readString());
        response.writeVarLong(openFile.getSizeBytes());
      } else if (code == FileProtocol.READ && openFile != null) {
        long position = request.readVarLong();
        int length = request.readVarInt();
        if (length > FileProtocol.MAX_READ_BYTES) {
          throw new IOException(
              "a read of " + length + " bytes exceeds the limit of " + FileProtocol.MAX_READ_BYTES);
        }
        byte[] bytes = new byte[length];
        openFile.readFully(position, bytes, 0, length);
        response.writeRaw(bytes, 0, length);
      } else {
        throw new MalformedDataException("unexpected file request code " + code);
      }
    }
  }
}
