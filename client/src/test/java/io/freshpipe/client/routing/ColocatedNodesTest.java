package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client is suspended together with every node on the machine of its preferred node. */
class ColocatedNodesTest {
  private final FakeCluster cluster = new FakeCluster(1);

  @ParameterizedTest
  @CsvSource({"2, true", "3, false"})
  void readsFromTheOwnMachineAskForAClockCheck(int colocatedId, boolean expectsCheck) {
    cluster.table = FakeCluster.createTable(2).withColocatedNodes(List.of(List.of(1, colocatedId)));
    cluster.killNode(1);
    cluster.killNode(3);

    for (int i = 0; i < 3; i++) {
      cluster.<DecisionContext>awaitResult(
          1000,
          callback ->
              cluster.core.read(
                  List.of(new KeyRead("cards", "c-1")), ReadOptions.DEFAULT, callback));
      cluster.runFor(1000);
    }

    List<Integer> checkMillis =
        cluster.getNode(2).reads.stream().map(read -> read.clockCheckMillis()).toList();
    assertThat(checkMillis).last().matches(millis -> (millis > 0) == expectsCheck);
  }
}
