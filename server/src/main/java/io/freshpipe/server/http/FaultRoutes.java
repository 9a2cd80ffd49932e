package io.freshpipe.server.http;

import io.freshpipe.core.node.Fault;
import io.freshpipe.protocol.message.Stage;
import io.freshpipe.server.gateway.NodeGateway;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The route for drills. It is registered only under {@code --enable-fault-injection}. */
final class FaultRoutes {
  private enum Target {
    LOG,
    PROCESSOR,
    INDEX,
    NETWORK
  }

  private static final int MAX_DURATION_MILLIS = 86_400_000;
  private static final int MAX_PEER_COUNT = 10_000;

  private final NodeGateway node;

  FaultRoutes(NodeGateway node) {
    this.node = node;
  }

  void addRoutes(Router router) {
    router.addRoute(HttpMethod.POST, "/v1/faults", this::injectFault);
  }

  private CompletableFuture<ApiResponse> injectFault(ApiRequest request) {
    JsonObjectReader body =
        JsonObjectReader.parseBody(
            request.body(), List.of("stage", "partition", "delay_ms", "duration_ms", "peers"));
    Target target = body.getEnum("stage", Target.class);
    int durationMillis = body.getInt("duration_ms", 0, MAX_DURATION_MILLIS);
    for (String name :
        target == Target.NETWORK ? List.of("partition", "delay_ms") : List.of("peers")) {
      if (body.hasProperty(name)) {
        throw ApiException.badRequest(
            "property '" + name + "' does not apply to stage '" + body.getString("stage") + "'");
      }
    }
    Integer partition =
        body.hasProperty("partition") ? body.getInt("partition", 0, Integer.MAX_VALUE) : null;
    Fault fault =
        target == Target.NETWORK
            ? new Fault.DropTraffic(
                body.getInts("peers", MAX_PEER_COUNT, 1, Integer.MAX_VALUE), durationMillis)
            : new Fault.SlowStage(
                Stage.valueOf(target.name()),
                partition,
                body.getInt("delay_ms", 0, MAX_DURATION_MILLIS),
                durationMillis);
    return node.injectFault(fault)
        .thenApply(
            isInjected -> {
              if (!isInjected) {
                throw ApiException.badRequest(
                    "this node has no replica of partition "
                        + partition
                        + "; GET /v1/status lists its nodes");
              }
              return ApiResponse.createJson(
                  json ->
                      json.writeStringProperty(
                          "message", "the fault is active for " + durationMillis + " ms"));
            });
  }
}
