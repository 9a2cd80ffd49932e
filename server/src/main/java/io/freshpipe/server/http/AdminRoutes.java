package io.freshpipe.server.http;

import io.freshpipe.core.compute.pipeline.PipelineFormatter;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.node.Node;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.json.Json;
import io.freshpipe.server.security.Role;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The routes that change the pipeline, the placement or a blocked replica. */
final class AdminRoutes {
  private static final String UNCONFIRMED_CATALOG_ERROR =
      "the node cannot confirm its catalog with a metadata leader";
  private static final int MAX_LEADER_ZONE_COUNT = 100;
  private static final String VERSION_PATH = "/v1/views/{view}/versions/{version}";

  private final NodeGateway node;
  private final TopicRoutes topics;

  AdminRoutes(NodeGateway node) {
    this.node = node;
    topics = new TopicRoutes(node);
  }

  void addRoutes(Router router) {
    topics.addRoutes(router);
    router.addRoute(HttpMethod.GET, "/v1/pipeline", this::showPipeline, "view", "version");
    router.addRoute(
        HttpMethod.POST,
        "/v1/pipeline",
        this::applyPipeline,
        "max_rate",
        "rebuild",
        "force",
        "dry_run");
    router.addRoute(
        HttpMethod.POST, VERSION_PATH + "/pause", createViewHandler(AdminCommand.Pause::new));
    router.addRoute(
        HttpMethod.POST, VERSION_PATH + "/resume", createViewHandler(AdminCommand.Resume::new));
    router.addRoute(
        HttpMethod.POST, VERSION_PATH + "/cancel", createViewHandler(AdminCommand.Cancel::new));
    router.addRoute(
        HttpMethod.POST,
        VERSION_PATH + "/promote",
        request ->
            submitCommand(
                new AdminCommand.Promote(
                    request.getString("view"), getVersion(request), request.getFlag("force"))),
        "force");
    router.addRoute(
        HttpMethod.DELETE,
        "/v1/views/{view}",
        request -> submitCommand(new AdminCommand.DropView(request.getString("view"))));
    router.addRoute(
        HttpMethod.DELETE,
        "/v1/streams/{stream}",
        request -> submitCommand(new AdminCommand.DropStream(request.getString("stream"))));
    router.addRoute(HttpMethod.DELETE, "/v1/tables/{table}", this::dropTable);
    router.addRoute(HttpMethod.DELETE, VERSION_PATH, createViewHandler(AdminCommand.Drop::new));
    router.addRoute(
        HttpMethod.POST,
        "/v1/nodes/{node}/drain",
        request ->
            submitCommand(new AdminCommand.Drain(request.getInt("node", 1, Integer.MAX_VALUE))));
    router.addRoute(
        HttpMethod.POST,
        "/v1/upgrade/finalize",
        _ -> submitCommand(new AdminCommand.FinalizeUpgrade()));
    router.addRoute(
        HttpMethod.POST,
        "/v1/split",
        request ->
            submitCommand(
                new AdminCommand.SplitPartitions(
                    (int) request.getOptionalLong("partition_count", 2, Integer.MAX_VALUE, 0))),
        "partition_count");
    router.addRoute(
        HttpMethod.DELETE, "/v1/split", _ -> submitCommand(new AdminCommand.CancelSplit()));
    router.addRoute(HttpMethod.POST, "/v1/leader-zones", this::setLeaderZones);
    router.addRoute(HttpMethod.POST, "/v1/partitions/{partition}/recover", this::recoverReplicas);
  }

  private CompletableFuture<ApiResponse> setLeaderZones(ApiRequest request) {
    List<String> zones =
        JsonObjectReader.parseBody(request.body(), List.of("zones"))
            .getStringsOrNone("zones", MAX_LEADER_ZONE_COUNT);
    return submitCommand(new AdminCommand.SetLeaderZones(zones));
  }

  /** A cluster that has no table may have a metadata leader that cannot decode the command. */
  private CompletableFuture<ApiResponse> dropTable(ApiRequest request) {
    String table = request.getString("table");
    return node.hasCurrentCatalog()
        .thenCompose(
            isCurrent -> {
              if (node.getCatalog().findTable(table) != null) {
                return submitCommand(new AdminCommand.DropTable(table));
              }
              throw isCurrent
                  ? ApiException.badRequest(
                      "table " + Json.abbreviateText(table) + " does not exist")
                  : ApiException.unavailable(UNCONFIRMED_CATALOG_ERROR);
            });
  }

  private CompletableFuture<ApiResponse> showPipeline(ApiRequest request) {
    int version =
        (int) request.getOptionalLong("version", 1, Integer.MAX_VALUE, Catalog.ACTIVE_VERSION);
    String view =
        version == Catalog.ACTIVE_VERSION ? request.findString("view") : request.getString("view");
    return node.hasCurrentCatalog()
        .thenApplyAsync(
            isCurrent -> {
              if (!isCurrent) {
                throw ApiException.unavailable(UNCONFIRMED_CATALOG_ERROR);
              }
              byte[] body =
                  formatPipeline(node.getCatalog(), view, version).getBytes(StandardCharsets.UTF_8);
              return new ApiResponse(HttpResponseStatus.OK, "application/yaml", body, Map.of());
            });
  }

  private static String formatPipeline(Catalog catalog, @Nullable String view, int version) {
    try {
      return view == null
          ? PipelineFormatter.formatCatalog(catalog)
          : PipelineFormatter.formatVersion(
              catalog, catalog.requireView(view, version).definition());
    } catch (IllegalArgumentException e) {
      throw new ApiException(HttpResponseStatus.NOT_FOUND, String.valueOf(e.getMessage()));
    }
  }

  private CompletableFuture<ApiResponse> applyPipeline(ApiRequest request) {
    long maxRate = request.getOptionalLong("max_rate", 1, Long.MAX_VALUE, 0);
    if (request.getFlag("force")) {
      request.caller().requireRole(Role.ADMIN);
    }
    byte[] body = request.body();
    int start = Json.skipByteOrderMark(body);
    try {
      String yaml =
          StandardCharsets.UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(body, start, body.length - start))
              .toString();
      CompletableFuture<?> check =
          request.getFlag("force")
              ? CompletableFuture.completedFuture(null)
              : LookupWriters.checkWriters(yaml, node, request.caller());
      AdminCommand.Apply command =
          new AdminCommand.Apply(
              yaml,
              maxRate,
              request.getFlag("rebuild"),
              request.getFlag("dry_run"),
              request.getFlag("force"),
              request.caller().principal().names().getPatterns());
      return check
          .thenCompose(_ -> topics.applyPipeline(command))
          .thenApply(AdminRoutes::createResponse);
    } catch (CharacterCodingException e) {
      throw ApiException.badRequest(
          "the pipeline file is not valid UTF-8; save it in that encoding");
    }
  }

  private Router.Handler createViewHandler(
      BiFunction<String, Integer, AdminCommand> createCommand) {
    return request ->
        submitCommand(createCommand.apply(request.getString("view"), getVersion(request)));
  }

  private static int getVersion(ApiRequest request) {
    return request.getInt("version", 1, Integer.MAX_VALUE);
  }

  private CompletableFuture<ApiResponse> submitCommand(AdminCommand command) {
    return node.submitCommand(command).thenApply(AdminRoutes::createResponse);
  }

  static ApiResponse createResponse(AdminResult result) {
    return switch (result.status()) {
      case OK -> encodeResult(result);
      case BAD_REQUEST -> ApiResponse.createError(HttpResponseStatus.BAD_REQUEST, result.message());
      case FORBIDDEN -> ApiResponse.createError(HttpResponseStatus.FORBIDDEN, result.message());
      case CONFLICT -> ApiResponse.createError(HttpResponseStatus.CONFLICT, result.message());
      case UNAVAILABLE ->
          ApiResponse.createError(HttpResponseStatus.SERVICE_UNAVAILABLE, result.message());
    };
  }

  private static ApiResponse encodeResult(AdminResult result) {
    return ApiResponse.createJson(
        json -> {
          json.writeStringProperty("message", result.message());
          json.writePOJOProperty("changes", result.changes());
          json.writeArrayPropertyStart("views");
          for (AdminResult.ViewVersion view : result.views()) {
            json.writeStartObject()
                .writeStringProperty("name", view.name())
                .writeNumberProperty("version", view.version())
                .writeEndObject();
          }
          json.writeEndArray();
        });
  }

  private CompletableFuture<ApiResponse> recoverReplicas(ApiRequest request) {
    return switch (request.getString("partition")) {
      case "metadata" ->
          trustDisk(groupId -> groupId == ClusterMetadata.METADATA_GROUP, "the metadata group");
      case "blocked" -> trustDisk(_ -> true, "any group");
      default -> {
        int partition = request.getInt("partition", 0, Integer.MAX_VALUE);
        yield trustDisk(groupId -> groupId == partition, "partition " + partition);
      }
    };
  }

  private CompletableFuture<ApiResponse> trustDisk(IntPredicate isGroupSelected, String selection) {
    return node.trustDisk(isGroupSelected)
        .thenApply(
            groupIds -> {
              if (groupIds.isEmpty()) {
                return ApiResponse.createError(
                    HttpResponseStatus.CONFLICT,
                    "this node has no blocked replica of " + selection);
              }
              List<String> names =
                  groupIds.stream()
                      .filter(groupId -> groupId != Node.OFFERED_METADATA)
                      .map(
                          groupId ->
                              groupId == ClusterMetadata.METADATA_GROUP
                                  ? "the metadata group"
                                  : "partition " + groupId)
                      .toList();
              return ApiResponse.createJson(
                  json ->
                      json.writeStringProperty(
                          "message",
                          names.isEmpty()
                              ? "this node now accepts the metadata of one peer"
                              : "this node's disk is now trusted for " + String.join(", ", names)));
            });
  }
}
