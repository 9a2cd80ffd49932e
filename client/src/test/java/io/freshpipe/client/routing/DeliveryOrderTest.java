package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Session;
import io.freshpipe.client.routing.DeliveryOrder.PendingResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveryOrderTest {
  private static final long NOW = 0;
  private static final long SLOW_CALL_DEADLINE = 10;
  private static final long DEADLINE = 20;

  private final DeliveryOrder order = new DeliveryOrder();
  private final Session session = new Session();
  private final Session.KeyFloor card = session.beginRead(1, "c-1");
  private final Session.KeyFloor account = session.beginRead(2, "a-1");
  private final DeliveryOrder.Call first = order.beginCall(() -> Long.MAX_VALUE, () -> {});
  private final DeliveryOrder.Call second = order.beginCall(() -> Long.MAX_VALUE, () -> {});

  @Test
  void callsThatWaitForEachOtherKeepThePositionAndOvertakeTheOrdinaryResult() {
    List<PendingResult> firstResults =
        List.of(new PendingResult(card, 4, 4, true), new PendingResult(account, 9, 9, false));
    List<PendingResult> secondResults =
        List.of(new PendingResult(card, 5, 5, true), new PendingResult(account, 8, 8, false));
    first.setResults(firstResults.subList(0, 1), /* newIsSettled= */ false);
    assertThat(computeDeliveryTime(second, secondResults)).isEqualTo(SLOW_CALL_DEADLINE);
    assertThat(computeDeliveryTime(first, firstResults)).isEqualTo(DEADLINE);
    assertThat(computeDeliveryTime(second, secondResults)).isEqualTo(DEADLINE);

    assertThat(computeDeliveryTime(first, firstResults)).isEqualTo(NOW);
    assertThat(computeDeliveryTime(second, secondResults)).isEqualTo(DEADLINE);
  }

  @Test
  void waitForAnUnknownPositionThatTurnsOutHigherFormsNoCycle() {
    List<PendingResult> lowResults = List.of(new PendingResult(card, 4, 4, true));
    List<PendingResult> highResults = List.of(new PendingResult(card, 5, 5, true));
    first.setResults(
        List.of(new PendingResult(card, DeliveryOrder.UNKNOWN_OFFSET, 0, true)),
        /* newIsSettled= */ false);
    assertThat(computeDeliveryTime(second, lowResults)).isEqualTo(SLOW_CALL_DEADLINE);
    assertThat(computeDeliveryTime(first, highResults)).isEqualTo(DEADLINE);

    assertThat(computeDeliveryTime(first, highResults)).isEqualTo(DEADLINE);
    assertThat(computeDeliveryTime(second, lowResults)).isEqualTo(NOW);
  }

  @Test
  void resultWaitsOnlyForAnUnknownPositionThatMayBeLower() {
    first.setResults(
        List.of(new PendingResult(card, DeliveryOrder.UNKNOWN_OFFSET, 4, true)),
        /* newIsSettled= */ false);

    assertThat(computeDeliveryTime(second, List.of(new PendingResult(card, 4, 4, false))))
        .isEqualTo(NOW);
    assertThat(computeDeliveryTime(second, List.of(new PendingResult(card, 5, 5, false))))
        .isEqualTo(SLOW_CALL_DEADLINE);

    List.of(first, second).forEach(call -> call.setResults(List.of(), /* newIsSettled= */ false));
    assertThat(order.isEmpty()).isTrue();
  }

  private static long computeDeliveryTime(DeliveryOrder.Call call, List<PendingResult> results) {
    return call.computeDeliveryTime(results, SLOW_CALL_DEADLINE, DEADLINE, NOW);
  }
}
