package io.freshpipe.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class SerialExecutorTest implements TaskExecutor {
  private final TreeMap<Integer, Executable> completionsByJobId = new TreeMap<>();

  @Test
  void runsOneTaskAtATimeAndSkipsCancelledOnes() throws Throwable {
    SerialExecutor executor = new SerialExecutor(this);
    List<Integer> results = new ArrayList<>();
    List<Handle> handles = new ArrayList<>();
    for (int id : List.of(0, 1, 2, 3)) {
      handles.add(
          executor.<Integer>submitTask(WorkClass.SEALING, id, () -> id, results::add, _ -> {}));
    }
    assertThat(completionsByJobId).containsOnlyKeys(0);

    handles.get(2).cancel();
    handles.get(0).cancel();
    for (int id : List.of(1, 3)) {
      assertThat(completionsByJobId).containsOnlyKeys(id);
      completionsByJobId.remove(id).execute();
    }

    assertThat(results).containsExactly(1, 3);
  }

  @Test
  void callbackMayCancelItsOwnTask() throws Throwable {
    SerialExecutor executor = new SerialExecutor(this);
    List<Handle> handles = new ArrayList<>();
    for (int id : List.of(0, 1, 2)) {
      handles.add(
          executor.submitTask(
              WorkClass.SEALING, id, () -> id, _ -> handles.get(id).cancel(), _ -> {}));
    }

    for (int id : List.of(0, 1, 2)) {
      assertThat(completionsByJobId).containsOnlyKeys(id);
      completionsByJobId.remove(id).execute();
    }
  }

  @Override
  public <T> Handle submitTask(
      WorkClass workClass,
      int jobId,
      SlicedTask<T> task,
      Consumer<T> onSuccess,
      Consumer<Exception> onFailure) {
    completionsByJobId.put(jobId, () -> onSuccess.accept(SlicedTask.runToCompletion(task)));
    return () -> completionsByJobId.remove(jobId);
  }
}
