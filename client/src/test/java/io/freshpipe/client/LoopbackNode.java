package io.freshpipe.client;

import com.sun.net.httpserver.HttpServer;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Handshake;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.RoutingTable;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.protocol.message.WireCodec;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ValueTag;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/** A fake node on loopback sockets that acknowledges every record and stores none. */
final class LoopbackNode implements AutoCloseable {
  static final String TOKEN = "test-token";

  final AtomicLong recordCount = new AtomicLong();
  // The client's reports and scan polls, in the order of arrival.
  final BlockingQueue<SourceProgress> reports = new LinkedBlockingQueue<>();
  final BlockingQueue<Request.Scan> scans = new LinkedBlockingQueue<>();
  final BlockingQueue<Exception> connectionErrors = new LinkedBlockingQueue<>();
  final AtomicLong barrierCount = new AtomicLong();
  // The number of bootstrap requests that are still to get HTTP 503.
  final AtomicLong unavailableCount = new AtomicLong();
  volatile boolean ignoresWrites;
  volatile boolean ignoresRouting;
  volatile boolean hasMetadataLeader = true;
  volatile long clusterTimeMillis = Fixtures.CLUSTER_TIME;
  volatile int stalledPartition = -1;
  volatile String clusterId = "test";

  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final HttpServer httpServer =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final ExecutorService threads = Executors.newCachedThreadPool();

  volatile RoutingTable table = Fixtures.createTable(1, nodeId -> getAddress());
  // Replaces the table after the next request for it.
  volatile RoutingTable nextTable;

  LoopbackNode() throws IOException {
    httpServer.createContext(
        "/v1/bootstrap",
        exchange -> {
          exchange.sendResponseHeaders(unavailableCount.getAndDecrement() > 0 ? 503 : 200, 0);
          exchange.getResponseBody().write((getAddress() + "\n").getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    httpServer.start();
    threads.execute(this::serveConnection);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  String getUrl() {
    return "http://127.0.0.1:" + httpServer.getAddress().getPort() + "/";
  }

  @Override
  public void close() throws IOException {
    listener.close();
    httpServer.stop(0);
    threads.shutdown();
  }

  private void serveConnection() {
    try (Socket socket = listener.accept()) {
      threads.execute(this::serveConnection);
      socket.setTcpNoDelay(true);
      String connectionClusterId = clusterId;
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      ByteWriter frame = new ByteWriter();
      String token =
          Handshake.readHello(new ByteReader(input.readNBytes(input.readInt()))).authToken();
      if (TOKEN.equals(token)) {
        Handshake.writeAcceptance(Handshake.PROTOCOL_VERSION, connectionClusterId, frame);
      } else {
        Handshake.writeReply(Handshake.PROTOCOL_VERSION, "invalid token", frame);
      }
      while (true) {
        output.writeInt(frame.getSize());
        output.write(frame.toByteArray());
        frame.truncate(0);
        ByteReader reader = new ByteReader(input.readNBytes(input.readInt()));
        // A connection ends with its cluster.
        if (!connectionClusterId.equals(clusterId)) {
          return;
        }
        while (reader.hasRemaining()) {
          serveRequest(WireCodec.readRequest(reader), frame);
        }
      }
    } catch (IOException | RejectedExecutionException e) {
      // The client or the listener has closed.
      connectionErrors.add(e);
    }
  }

  private void serveRequest(Request request, ByteWriter frame) {
    long id = request.requestId();
    if (request instanceof Request.GetRouting) {
      WireCodec.writeResponse(
          ignoresRouting
              ? new Response.Failure(id, ErrorCode.UNAVAILABLE, 1, 0, "no metadata")
              : new Response.Routing(id, clusterTimeMillis, table, hasMetadataLeader),
          frame);
      table = nextTable == null ? table : nextTable;
    } else if (request instanceof Request.Inspect) {
      WireCodec.writeResponse(new Response.ReplicaStatus(id, 1, 1, null, List.of()), frame);
    } else if (request instanceof Request.Scan scan) {
      scans.add(scan);
    } else if (request instanceof Request.ReportSource report
        && table.catalog().findStream(report.streamId()) == null) {
      WireCodec.writeResponse(
          new Response.Failure(id, ErrorCode.INVALID_REQUEST, 1, 0, "unknown stream"), frame);
    } else if (request instanceof Request.ReportSource report) {
      reports.add(report.progress());
      Barrier barrier = new Barrier(1, 1, barrierCount.incrementAndGet(), Fixtures.CLUSTER_TIME);
      WireCodec.writeResponse(
          new Response.SourceWatermark(id, SourceProgress.NO_EVENT_TIMES, barrier, true), frame);
    } else if (request instanceof Request.Read) {
      WireCodec.writeResponse(
          new Response.Context(
              id, 1, 1, recordCount.get(), 0, 0, Stage.LOG, null, new byte[] {ValueTag.NULL}),
          frame);
    } else if (request instanceof Request.Write write
        && !ignoresWrites
        && write.partition() != stalledPartition) {
      RecordCursor cursor = new RecordCursor();
      cursor.reset(write.records(), 0, write.records().length);
      while (cursor.next()) {
        recordCount.incrementAndGet();
      }
      WireCodec.writeResponse(
          new Response.Written(id, recordCount.get(), Fixtures.CLUSTER_TIME, new BitSet()), frame);
    }
  }
}
