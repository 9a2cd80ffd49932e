package io.freshpipe.server.http;

import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import io.freshpipe.protocol.catalog.Catalog;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/**
 * Sends one decision through a port, so that no caller waits about 200 ms for its classes to load.
 * The event is empty, so the client rejects it, and only one key's read reaches the cluster.
 */
record SidecarWarmUp(String stream, String view) {
  private static final int TIMEOUT_MILLIS = 5000;

  /** A name that the catalog lacks ends the request earlier. */
  static SidecarWarmUp selectNames(Catalog catalog) {
    return new SidecarWarmUp(
        catalog.listStreamNames().stream().findFirst().orElse("none"),
        catalog.views().stream()
            .filter(view -> view.active() && view.definition().groupBy().isEmpty())
            .map(view -> view.definition().name())
            .findFirst()
            .orElse("none"));
  }

  void sendHttpRequest(int port) throws IOException {
    String body =
        """
        {"write": {"stream": "%s", "event": {}}, "reads": [{"view": "%s", "key": "0"}]}"""
            .formatted(stream, view);
    URI url =
        URI.create("http://" + NetUtil.toSocketAddressString(createAddress(port)) + "/v1/context");
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    try {
      connection.setDoOutput(true);
      connection.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
      connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }

  void sendGrpcRequest(int port) throws IOException {
    DynamicMessage.Builder request =
        DynamicMessage.newBuilder(GrpcListener.SCHEMA.findMessageTypeByName("ReadContextRequest"));
    TextFormat.merge(
        "write {stream: '%s' event {}} reads {view: '%s' key: '0'}".formatted(stream, view),
        request);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(createAddress(port)).usePlaintext().build();
    try {
      var _ =
          ClientCalls.blockingUnaryCall(
              channel,
              GrpcListener.describeMethod("ReadContext"),
              CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS),
              request.build().toByteArray());
    } catch (StatusRuntimeException _) {
      // An error has loaded most of the same classes.
    } finally {
      channel.shutdownNow();
    }
  }

  private static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
