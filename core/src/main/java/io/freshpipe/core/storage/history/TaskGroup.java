package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The unfinished tasks of one partition, so that all can be cancelled. Event loop only. */
final class TaskGroup {
  private final int jobId;
  private final Map<Long, TaskExecutor.Handle> handles = new TreeMap<>();
  private long nextTaskId;

  TaskGroup(int jobId) {
    this.jobId = jobId;
  }

  <T> void submitTask(
      TaskExecutor executor,
      WorkClass workClass,
      SlicedTask<T> task,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    submitTask(executor, workClass, jobId, task, onSuccess, onFailure);
  }

  <T> void submitTask(
      TaskExecutor executor,
      WorkClass workClass,
      int jobId,
      SlicedTask<T> task,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    long taskId = nextTaskId++;
    TaskExecutor.Handle handle =
        executor.submitTask(
            workClass,
            jobId,
            task,
            result -> {
              handles.remove(taskId);
              onSuccess.accept(result);
            },
            cause -> {
              handles.remove(taskId);
              onFailure.accept(cause);
            });
    handles.put(taskId, handle);
  }

  int getJobId() {
    return jobId;
  }

  void cancelAll() {
    handles.values().forEach(TaskExecutor.Handle::cancel);
    handles.clear();
  }
}
