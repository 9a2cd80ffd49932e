package io.freshpipe.server.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;

/** A loopback proxy in front of a Kafka listener, which drops and damages produce requests. */
final class FaultProxy implements AutoCloseable {
  /** Gives a producer the time to pipeline its next requests. */
  private static final long RESPONSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final int targetPort;
  private final Supplier<Fault> faults;

  /** What happens to one produce request. */
  enum Fault {
    NONE,
    DROP,
    FLIP_BIT,
    FLIP_TOPIC_BIT,
    DISCONNECT,
    FORWARD_AND_DISCONNECT
  }

  FaultProxy(int targetPort, Supplier<Fault> faults) throws IOException {
    this.targetPort = targetPort;
    this.faults = faults;
    runUntilClosed(
        () -> {
          while (!listener.isClosed()) {
            Socket producer = listener.accept();
            runUntilClosed(() -> forwardRequests(producer));
          }
        });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void forwardRequests(Socket producer) throws IOException {
    try (producer;
        Socket node = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      producer.setTcpNoDelay(true);
      node.setTcpNoDelay(true);
      Fault fault = Fault.NONE;
      while (fault != Fault.DISCONNECT && fault != Fault.FORWARD_AND_DISCONNECT) {
        byte[] frame = readFrame(producer);
        fault = ByteBuffer.wrap(frame).getShort() == ApiKeys.PRODUCE.id ? faults.get() : Fault.NONE;
        if (fault == Fault.FLIP_BIT) {
          frame[frame.length - 3] ^= 1;
        } else if (fault == Fault.FLIP_TOPIC_BIT) {
          frame[new String(frame, StandardCharsets.ISO_8859_1).indexOf("payments")] ^= 1;
        }
        if (fault != Fault.DROP && fault != Fault.DISCONNECT) {
          writeFrame(node, frame);
        }
        // Each response precedes the next fault, so a disconnect loses only the selected requests.
        if (fault == Fault.NONE || fault == Fault.FLIP_BIT || fault == Fault.FLIP_TOPIC_BIT) {
          LockSupport.parkNanos(RESPONSE_DELAY_NANOS);
          writeFrame(producer, readFrame(node));
        }
      }
    }
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    return frame;
  }

  private static void writeFrame(Socket socket, byte[] frame) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + frame.length)
                .putInt(frame.length)
                .put(frame)
                .array());
  }

  private interface SocketTask {
    void run() throws IOException;
  }

  private static void runUntilClosed(SocketTask task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (IOException _) {
            // A closed socket is how every task ends.
          }
        });
  }
}
