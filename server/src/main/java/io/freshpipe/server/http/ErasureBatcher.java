package io.freshpipe.server.http;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.controller.ErasureCommand;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.server.gateway.NodeGateway;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Commits a node's erasures, one metadata command at a time. The requests that arrive meanwhile
 * share the next command, since the cluster runs only about 40 a second. Thread-safe.
 */
final class ErasureBatcher {
  /** A single request can exceed this size of a shared command. */
  private static final int TARGET_COMMAND_BYTES = 256 << 10;

  /** The approximate size of an erasure in a metadata delta. */
  private static final int ERASURE_BYTES = 128;

  private final NodeGateway node;
  private final SecureRandom random = new SecureRandom();
  private final Queue<Request> waitingRequests = new ArrayDeque<>();
  private boolean isCommandRunning;

  /**
   * The result of a request.
   *
   * @param erasures one for each of its keys, in their order; empty unless {@code result} is OK
   */
  record Outcome(AdminResult result, List<Erasure> erasures) {}

  private record Request(
      String entity, List<String> keys, boolean isUrgent, CompletableFuture<Outcome> outcome) {
    long estimateBytes() {
      return keys.stream().mapToLong(key -> key.length() + ERASURE_BYTES).sum();
    }
  }

  ErasureBatcher(NodeGateway node) {
    this.node = node;
  }

  /** Erases all of {@code keys} or none. */
  CompletableFuture<Outcome> eraseKeys(String entity, List<String> keys, boolean isUrgent) {
    Request request = new Request(entity, keys, isUrgent, new CompletableFuture<>());
    if (node.getFeatureLevel() >= FeatureLevels.FIFTH) {
      if (addRequest(request)) {
        runNextCommand();
      }
    } else if (keys.size() == 1) {
      var _ = runCommand(List.of(request));
    } else {
      throw new ApiException(
          HttpResponseStatus.CONFLICT,
          "a request can have only one key until this node has metadata of feature level 5; after an upgrade, run finalize-upgrade");
    }
    return request.outcome();
  }

  /** Returns whether the caller must run the next command. */
  private synchronized boolean addRequest(Request request) {
    waitingRequests.add(request);
    boolean wasIdle = !isCommandRunning;
    isCommandRunning = true;
    return wasIdle;
  }

  /** Removes the oldest request, and the later ones of its entity that fit. */
  private synchronized List<Request> pollRequests() {
    List<Request> requests = new ArrayList<>();
    long byteCount = 0;
    for (Iterator<Request> iterator = waitingRequests.iterator(); iterator.hasNext(); ) {
      Request request = iterator.next();
      if (requests.isEmpty() || request.entity().equals(requests.getFirst().entity())) {
        byteCount += request.estimateBytes();
        if (!requests.isEmpty() && byteCount > TARGET_COMMAND_BYTES) {
          break;
        }
        requests.add(request);
        iterator.remove();
      }
    }
    isCommandRunning = !requests.isEmpty();
    return requests;
  }

  private void runNextCommand() {
    List<Request> requests = pollRequests();
    if (!requests.isEmpty()) {
      var _ = runCommand(requests).thenRunAsync(this::runNextCommand);
    }
  }

  /** Completes normally, once each of {@code requests} has its outcome. */
  private CompletableFuture<Void> runCommand(List<Request> requests) {
    List<String> keys = requests.stream().flatMap(request -> request.keys().stream()).toList();
    AdminCommand.Erase command =
        new AdminCommand.Erase(
            requests.getFirst().entity(),
            keys.getFirst(),
            requests.stream().anyMatch(Request::isUrgent),
            random.nextLong(),
            random.nextLong(),
            keys.subList(1, keys.size()));
    long lastId = node.getCatalog().getErasures().lastId();
    return node.submitCommand(command)
        .thenComposeAsync(result -> finishCommand(command, lastId, result, requests))
        .exceptionally(
            failure -> {
              requests.forEach(request -> request.outcome().completeExceptionally(failure));
              return null;
            });
  }

  private CompletableFuture<Void> finishCommand(
      AdminCommand.Erase command, long afterId, AdminResult result, List<Request> requests) {
    if (result.status() == AdminResult.Status.OK) {
      List<Erasure> erasures = ErasureCommand.findErasures(command, node.getCatalog(), afterId);
      if (erasures.isEmpty()) {
        throw ApiException.unavailable(
            "the erasure is committed, but this node has not received it; erase the key again");
      }
      int start = 0;
      for (Request request : requests) {
        int end = start + request.keys().size();
        request.outcome().complete(new Outcome(result, erasures.subList(start, end)));
        start = end;
      }
    } else if (result.status() == AdminResult.Status.BAD_REQUEST && requests.size() > 1) {
      // An invalid key must fail only its own request.
      int middle = requests.size() / 2;
      return runCommand(requests.subList(0, middle))
          .thenCompose(_ -> runCommand(requests.subList(middle, requests.size())));
    } else {
      requests.forEach(request -> request.outcome().complete(new Outcome(result, List.of())));
    }
    return CompletableFuture.completedFuture(null);
  }
}
