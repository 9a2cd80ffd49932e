package io.freshpipe.bench.run;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/** The threads of a run. The first failure of any of them ends the wait for the others. */
final class TaskGroup implements AutoCloseable {
  /** The body of a thread. */
  interface Task {
    void run() throws Exception;
  }

  private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  CompletableFuture<Void> startTask(String name, Task task) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Runnable body =
        () -> {
          try {
            task.run();
            completion.complete(null);
          } catch (Throwable e) {
            failure.completeExceptionally(e);
          }
        };
    threads.add(Thread.ofPlatform().name("bench-" + name).daemon().start(body));
    return completion;
  }

  /** Runs {@code callback} when {@code future} succeeds. A failure of either fails the group. */
  <T> void handleResult(CompletableFuture<T> future, Consumer<T> callback) {
    var _ =
        future
            .thenAccept(callback)
            .exceptionally(
                error -> {
                  failure.completeExceptionally(error);
                  return null;
                });
  }

  void awaitTasks(List<CompletableFuture<Void>> tasks)
      throws InterruptedException, ExecutionException {
    CompletableFuture.anyOf(
            failure, CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new)))
        .get();
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
