package io.freshpipe.server.http;

import io.freshpipe.core.compute.pipeline.LookupCompiler;
import io.freshpipe.core.compute.pipeline.NamePatterns;
import io.freshpipe.core.compute.pipeline.PipelineException;
import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.EarlierClient;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.server.gateway.NodeGateway;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.Role;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the tokens and clients that a pipeline file's lookups would stop from writing a stream. */
final class LookupWriters {
  private static final int MAX_LISTED_CLIENTS = 20;

  /** Nodes report their clients about twice a second. */
  private static final Executor AFTER_NEXT_REPORTS =
      CompletableFuture.delayedExecutor(1500, TimeUnit.MILLISECONDS);

  private LookupWriters() {}

  /** Fails with the reason why {@code yaml} needs {@code --force}. */
  static CompletableFuture<?> checkWriters(String yaml, NodeGateway node, Caller caller) {
    Map<String, List<String>> namesByStream = new TreeMap<>(readSourceNames(yaml));
    Catalog catalog = node.getCatalog();
    NamePatterns names = caller.principal().names();
    // The command itself refuses a name that the caller may not use.
    namesByStream
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().isEmpty()
                    || catalog.findStream(entry.getKey()) == null
                    || !names.containsName(entry.getKey())
                    || !entry.getValue().stream().allMatch(names::containsName));
    checkTokens(namesByStream, catalog, caller);
    List<String> streams =
        namesByStream.keySet().stream()
            .filter(
                name -> Objects.requireNonNull(catalog.findStream(name)).listReadNames().isEmpty())
            .toList();
    return streams.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(() -> {}, AFTER_NEXT_REPORTS)
            .thenCompose(_ -> node.getClusterStatus(ClusterStatus.Detail.CONDENSED))
            .thenAccept(status -> checkClients(streams, listClients(status), caller));
  }

  private static List<EarlierClient> listClients(ClusterStatus status) {
    return status.nodes().stream()
        .flatMap(node -> Stream.ofNullable(node.health()))
        .flatMap(health -> health.getEarlierClients().stream())
        .toList();
  }

  private static void checkClients(
      List<String> streams, List<EarlierClient> clients, Caller caller) {
    for (String stream : streams) {
      Set<String> readerNames =
          caller.authenticator().listPrincipals().stream()
              .filter(
                  principal ->
                      principal.findRefusal(Role.WRITE) != null
                          || principal.findNameRefusal(stream) != null)
              .map(Principal::name)
              .collect(Collectors.toSet());
      List<String> writers =
          clients.stream()
              .filter(client -> !readerNames.contains(client.tokenName()))
              .map(client -> client.address() + " (token " + client.tokenName() + ")")
              .limit(MAX_LISTED_CLIENTS)
              .toList();
      if (!writers.isEmpty()) {
        throw new ApiException(
            HttpResponseStatus.CONFLICT,
            "a Java client from before 0.5.0 could no longer write stream %s, and these are connected: %s; upgrade them, or pass --force"
                .formatted(stream, String.join(", ", writers)));
      }
    }
  }

  private static void checkTokens(
      Map<String, List<String>> namesByStream, Catalog catalog, Caller caller) {
    List<Principal> writers =
        caller.authenticator().listPrincipals().stream()
            .filter(
                principal -> !principal.hasExpired() && principal.findRefusal(Role.WRITE) == null)
            .toList();
    for (Map.Entry<String, List<String>> entry : namesByStream.entrySet()) {
      StreamSchema stream = Objects.requireNonNull(catalog.findStream(entry.getKey()));
      List<String> tokenNames =
          writers.stream()
              .filter(
                  writer ->
                      writer.findNameRefusal(stream.name()) == null
                          && writer.findLookupRefusal(stream) == null
                          && writer.findReadRefusal(entry.getValue()) != null)
              .map(Principal::name)
              .toList();
      if (!tokenNames.isEmpty()) {
        throw new ApiException(
            HttpResponseStatus.CONFLICT,
            "the tokens %s could no longer write stream %s, whose lookups need the role 'read' for %s; replace or remove them, or pass --force"
                .formatted(tokenNames, stream.name(), entry.getValue()));
      }
    }
  }

  private static Map<String, List<String>> readSourceNames(String yaml) {
    try {
      return LookupCompiler.readSourceNames(yaml);
    } catch (PipelineException e) {
      // The command fails with all of the file's errors.
      return Map.of();
    }
  }
}
