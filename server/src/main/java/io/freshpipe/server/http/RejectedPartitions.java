package io.freshpipe.server.http;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.rejected.RejectedPage;
import io.freshpipe.protocol.rejected.RejectedQuery;
import io.freshpipe.protocol.rejected.RejectedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * One {@link RejectedQuery} of all partitions. It first counts their records, which takes no heap
 * for values. The counted sizes then limit how many pages it requests together.
 */
final class RejectedPartitions {
  private static final int MAX_CONCURRENT_QUERIES = 32;
  private static final long MAX_CONCURRENT_BYTES = RejectedRecord.MAX_VALUE_BYTES;

  /** The merged page, the frames of further pages, and their decoded entries. */
  private static final int PAGE_COPY_COUNT = 3;

  private final FreshpipeClient client;
  private final Executor executor;
  private final RejectedQuery query;
  private final int partitionCount;
  private final List<Response.RejectedRecords> counts = new ArrayList<>();

  private RejectedPartitions(FreshpipeClient client, Executor executor, RejectedQuery query) {
    this.client = client;
    this.executor = executor;
    this.query = query;
    partitionCount = client.getRoutingTable().replicas().size();
  }

  static CompletableFuture<RejectedPartitions> countRecords(
      FreshpipeClient client, Executor executor, RejectedQuery query) {
    return new RejectedPartitions(client, executor, query).countRemainingPartitions();
  }

  /** Returns an answer without entries for each partition, in order. */
  List<Response.RejectedRecords> getCounts() {
    return counts;
  }

  /** Estimates the heap of {@link #mergePages}. */
  long estimateHeapBytes() {
    long sizeBytes = selectPartitions().stream().mapToLong(this::getSizeBytes).sum();
    return PAGE_COPY_COUNT * Math.min(RejectedPage.TARGET_BYTES + sizeBytes, MAX_CONCURRENT_BYTES);
  }

  /** Merges {@code firstPage} with the pages of all partitions. */
  CompletableFuture<RejectedPage> mergePages(RejectedPage firstPage) {
    RejectedPage page = firstPage;
    for (Response.RejectedRecords count : counts) {
      // The count's maxListedId excludes later records, whose size is unknown.
      page =
          page.mergeWith(
              hasEntriesToList(count)
                  ? new RejectedPage(List.of(), count.page().maxListedId(), 0, 0, 0)
                  : count.page());
    }
    return mergeRemainingPages(page, selectPartitions());
  }

  private CompletableFuture<RejectedPartitions> countRemainingPartitions() {
    int end = Math.min(counts.size() + MAX_CONCURRENT_QUERIES, partitionCount);
    if (counts.size() >= end) {
      return CompletableFuture.completedFuture(this);
    }
    return queryPartitions(
            IntStream.range(counts.size(), end).boxed().toList(),
            Long.MAX_VALUE,
            query.maxListedId())
        .thenCompose(
            answers -> {
              counts.addAll(answers);
              return countRemainingPartitions();
            });
  }

  private CompletableFuture<RejectedPage> mergeRemainingPages(
      RejectedPage page, List<Integer> partitions) {
    if (partitions.isEmpty()) {
      return CompletableFuture.completedFuture(page);
    }
    int queryCount = countConcurrentQueries(partitions);
    return queryPartitions(partitions.subList(0, queryCount), query.afterId(), page.maxListedId())
        .thenCompose(
            answers ->
                mergeRemainingPages(
                    answers.stream()
                        .map(Response.RejectedRecords::page)
                        .reduce(page, RejectedPage::mergeWith),
                    partitions.subList(queryCount, partitions.size())));
  }

  private int countConcurrentQueries(List<Integer> partitions) {
    int maxCount = Math.min(partitions.size(), MAX_CONCURRENT_QUERIES);
    long sizeBytes = 0;
    for (int index = 0; index < maxCount; index++) {
      sizeBytes += getSizeBytes(partitions.get(index));
      if (sizeBytes > MAX_CONCURRENT_BYTES) {
        return Math.max(1, index);
      }
    }
    return maxCount;
  }

  private CompletableFuture<List<Response.RejectedRecords>> queryPartitions(
      List<Integer> partitions, long afterId, long maxListedId) {
    RejectedQuery narrowed =
        new RejectedQuery(query.streamId(), afterId, maxListedId, query.maxCountedId());
    List<CompletableFuture<Response.RejectedRecords>> answers =
        partitions.stream().map(partition -> queryPartition(partition, narrowed)).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(_ -> answers.stream().map(CompletableFuture::join).toList(), executor);
  }

  private CompletableFuture<Response.RejectedRecords> queryPartition(
      int partition, RejectedQuery narrowed) {
    return client
        .listRejectedRecords(partition, narrowed)
        .thenApply(
            response -> {
              if (response instanceof Response.Failure failure) {
                throw ApiException.unavailable("partition " + partition + ": " + failure.message());
              }
              if (client.getRoutingTable().replicas().size() != partitionCount) {
                throw ApiException.unavailable(
                    "the partitions were split during the request; try again");
              }
              return (Response.RejectedRecords) response;
            });
  }

  private List<Integer> selectPartitions() {
    return IntStream.range(0, counts.size())
        .filter(partition -> hasEntriesToList(counts.get(partition)))
        .boxed()
        .toList();
  }

  private boolean hasEntriesToList(Response.RejectedRecords count) {
    return Math.min(count.page().lastId(), query.maxListedId()) > query.afterId();
  }

  private long getSizeBytes(int partition) {
    return counts.get(partition).page().sizeBytes();
  }
}
