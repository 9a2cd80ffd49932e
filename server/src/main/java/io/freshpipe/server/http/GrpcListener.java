package io.freshpipe.server.http;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Message;
import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.freshpipe.server.format.ProtobufSchemas;
import io.freshpipe.server.gateway.RequestMemory;
import io.freshpipe.server.json.Json;
import io.freshpipe.server.network.PauseGuard;
import io.freshpipe.server.network.Sockets;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.core.JsonParser;

/**
 * Serves {@code ContextService} through the handlers of its HTTP routes, so that both ports have
 * the same rules. A small call stays on the event loop, which is also the client's.
 */
final class GrpcListener implements AutoCloseable {
  static final FileDescriptor SCHEMA = loadSchema("freshpipe/v1/context.proto");

  private static final String SERVICE_NAME = "freshpipe.v1.ContextService";

  /** The default limit of gRPC's libraries. */
  private static final int MAX_MESSAGE_BYTES = 4 << 20;

  /** A list of numbers takes this much as message objects. */
  private static final long MAX_HEAP_BYTES_PER_BYTE = 64;

  private static final byte[] OVERSIZED_MESSAGE = new byte[0];

  private final EventLoop eventLoop;
  private final Executor workers;
  private final RequestMemory memory;
  private final HttpLimits limits;
  private final HeapBudget.Account bodyBytes;
  private final Server server;

  @SuppressWarnings("ArrayRecordComponent") // The body is handed over, not copied or compared.
  private record RouteInput(Map<String, String> parameters, byte[] body) {}

  private record Method(
      String name, Router.Handler handler, Function<Message, RouteInput> converter) {
    Descriptor getType(String suffix) {
      return SCHEMA.findMessageTypeByName(name + suffix);
    }
  }

  /** Messages stay bytes until their heap is reserved. */
  private enum ByteMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    INSTANCE;

    @Override
    public InputStream stream(byte[] message) {
      return new ByteArrayInputStream(message);
    }

    @Override
    public byte[] parse(InputStream input) {
      try {
        return input.readAllBytes();
      } catch (StatusRuntimeException e) {
        // Decompression has exceeded the limit. The library would report a thrown status as
        // UNKNOWN.
        return OVERSIZED_MESSAGE;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  GrpcListener(
      EventLoop eventLoop,
      InetSocketAddress address,
      Router.Handler contextHandler,
      Router.Handler eventHandler,
      Executor workers,
      RequestMemory memory)
      throws IOException {
    this.eventLoop = eventLoop;
    this.workers = workers;
    this.memory = memory;
    limits = HttpLimits.createDefault(memory.getBudget());
    bodyBytes = memory.getBudget().getAccount(HeapShare.HTTP_BODIES);
    ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(SERVICE_NAME);
    addMethod(service, new Method("ReadContext", contextHandler, GrpcListener::convertRead));
    addMethod(service, new Method("WriteEvents", eventHandler, GrpcListener::convertWrite));
    server =
        NettyServerBuilder.forAddress(address)
            .bossEventLoopGroup(eventLoop)
            .workerEventLoopGroup(eventLoop)
            .channelFactory(() -> PauseGuard.guardListener(Sockets.createServerChannel()))
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .directExecutor()
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(limits.maxConnections())
            // By default, a caller's keepalive pings would make the server close its connection.
            .permitKeepAliveTime(0, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addService(service.build())
            .build();
    try {
      server.start();
    } catch (IOException e) {
      throw Sockets.describeBindFailure(address, e.getCause() == null ? e : e.getCause());
    }
  }

  static MethodDescriptor<byte[], byte[]> describeMethod(String name) {
    return MethodDescriptor.newBuilder(ByteMarshaller.INSTANCE, ByteMarshaller.INSTANCE)
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name))
        .build();
  }

  int getPort() {
    return server.getPort();
  }

  /** Lets the calls in progress finish for up to 1 s. */
  @Override
  public void close() {
    try {
      server.shutdown().awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    server.shutdownNow();
  }

  private static FileDescriptor loadSchema(String name) {
    byte[] text = ApiResponse.loadResource("/" + name, ApiResponse.TEXT_TYPE).body();
    return ProtobufSchemas.buildFile(name, new String(text, StandardCharsets.UTF_8));
  }

  private static RouteInput convertRead(Message request) {
    return new RouteInput(Map.of(), ProtobufRequests.convertToJson(request));
  }

  private static RouteInput convertWrite(Message request) {
    ProtobufRequests.requireKnownFields(request);
    Map<String, String> parameters = new HashMap<>();
    parameters.put("stream", (String) ProtobufRequests.getField(request, "stream"));
    for (String name : new String[] {"session_token", "timeout_ms"}) {
      if (ProtobufRequests.hasField(request, name)) {
        parameters.put(name, ProtobufRequests.getField(request, name).toString());
      }
    }
    return new RouteInput(
        parameters, ProtobufRequests.convertToJson(ProtobufRequests.getField(request, "events")));
  }

  private void addMethod(ServerServiceDefinition.Builder service, Method method) {
    service.addMethod(
        describeMethod(method.name()),
        ServerCalls.asyncUnaryCall(
            (message, call) ->
                serveCall(method, message, (ServerCallStreamObserver<byte[]>) call)));
  }

  private void serveCall(Method method, byte[] message, ServerCallStreamObserver<byte[]> call) {
    // Without a handler, a response to a canceled call would throw.
    call.setOnCancelHandler(() -> {});
    long receivedNanos = System.nanoTime();
    var _ =
        holdBytes(message.length, () -> convertRequest(method, message))
            .thenCompose(
                input ->
                    holdBytes(input.body().length, () -> runHandler(method, input, receivedNanos)))
            .exceptionally(ConnectionHandler::describeHandlerFailure)
            .thenAccept(
                response -> {
                  Runnable sender = () -> sendResponse(method, response, call);
                  if (response.body().length > RequestBody.SMALL_BODY_BYTES) {
                    workers.execute(sender);
                  } else {
                    sender.run();
                  }
                });
  }

  /** Counts {@code byteCount} as a request's body until {@code work} ends. */
  private <T> CompletableFuture<T> holdBytes(int byteCount, Supplier<CompletableFuture<T>> work) {
    long limitBytes = limits.computeBodyLimitBytes(bodyBytes, byteCount);
    CompletableFuture<T> result =
        bodyBytes.addBytes(byteCount) > limitBytes
            ? CompletableFuture.failedFuture(RequestBody.createLimitException(limitBytes))
            : CompletableFuture.completedFuture(work).thenCompose(Supplier::get);
    return result.whenComplete((_, _) -> bodyBytes.addBytes(-byteCount));
  }

  @SuppressWarnings("ReferenceEquality") // An empty message is another array.
  private CompletableFuture<RouteInput> convertRequest(Method method, byte[] message) {
    if (message == OVERSIZED_MESSAGE) {
      throw new ApiException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "the decompressed message exceeds the limit of " + MAX_MESSAGE_BYTES + " bytes");
    }
    Supplier<RouteInput> converter =
        () ->
            method
                .converter()
                .apply(ProtobufRequests.parseMessage(method.getType("Request"), message));
    if (message.length <= RequestBody.SMALL_BODY_BYTES) {
      return CompletableFuture.completedFuture(converter.get());
    }
    return memory.runRequest(
        MAX_HEAP_BYTES_PER_BYTE * message.length,
        workers,
        _ -> CompletableFuture.supplyAsync(converter, workers),
        () ->
            CompletableFuture.failedFuture(ApiException.unavailable(RequestMemory.TIMEOUT_REASON)));
  }

  private CompletableFuture<ApiResponse> runHandler(
      Method method, RouteInput input, long receivedNanos) {
    Executor executor = input.body().length > RequestBody.SMALL_BODY_BYTES ? workers : eventLoop;
    ApiRequest request =
        new ApiRequest(
            input.parameters(),
            input.body(),
            executor,
            receivedNanos,
            Caller.LOCAL,
            null,
            Json.TYPED_MAPPER);
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(method.handler()::handle, executor);
  }

  private static void sendResponse(
      Method method, ApiResponse response, ServerCallStreamObserver<byte[]> call) {
    // A refused read or an UNKNOWN event has the status 503, but a body with results.
    try (JsonParser parser = Json.TYPED_MAPPER.createParser(response.body())) {
      parser.nextToken();
      if (parser.nextName().equals("error")) {
        call.onError(
            convertStatus(response.status())
                .withDescription(parser.nextStringValue())
                .asException());
        return;
      }
    }
    byte[] message;
    try {
      message = ProtobufResponses.convertFromJson(method.getType("Response"), response.body());
    } catch (RuntimeException e) {
      sendResponse(method, ConnectionHandler.describeHandlerFailure(e), call);
      return;
    }
    call.onNext(message);
    call.onCompleted();
  }

  private static Status convertStatus(HttpResponseStatus status) {
    return switch (status.code()) {
      case 400 -> Status.INVALID_ARGUMENT;
      case 403 -> Status.PERMISSION_DENIED;
      case 404 -> Status.NOT_FOUND;
      case 409 -> Status.FAILED_PRECONDITION;
      case 413, 429 -> Status.RESOURCE_EXHAUSTED;
      case 503 -> Status.UNAVAILABLE;
      default -> Status.INTERNAL;
    };
  }
}
