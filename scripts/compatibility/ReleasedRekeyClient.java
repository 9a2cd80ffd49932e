import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;

// Writes events of one time while their stream gains a key, and checks their order under that key.
// The arguments are a node's URL, the stream, and the view of the added key.
void main(String[] arguments) throws Exception {
  try (FreshpipeClient client = FreshpipeClient.builder().bootstrap(arguments[0]).connect()) {
    System.out.println("connected");
    long eventTime = System.currentTimeMillis() / 1000 * 1000 - 999;
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    List<Long> amounts = new ArrayList<>();
    long maxWriteNanos = 0;
    DecisionContext context = null;
    while (context == null || context.getStatus() != ReadStatus.FRESH) {
      long startNanos = System.nanoTime();
      long amount = amounts.size();
      WriteResult written =
          client.writeBlocking(
              arguments[1],
              Map.of("event_id", amount, "event_time", eventTime, "card_id", "c", "ip", "i", "amount", amount));
      // The first writes load classes.
      maxWriteNanos = amount < 10 ? 0 : Math.max(maxWriteNanos, System.nanoTime() - startNanos);
      if (!written.isAcknowledged() || startNanos > deadlineNanos) {
        throw new AssertionError("expected an acknowledgment, and a fresh view in time, but got " + written);
      }
      amounts.addFirst(amount);
      if (client.getRoutingTable().catalog().findView(arguments[2], 1) != null) {
        context = client.readBlocking(List.of(new KeyRead(arguments[2], "i")));
      }
      Thread.sleep(20);
    }
    Object served = context.results().get(0).features().getValue("amounts");
    if (!amounts.subList(0, Math.min(1000, amounts.size())).equals(served)) {
      throw new AssertionError("expected the amounts " + amounts + ", but got " + served);
    }
    System.out.printf("%d writes, the slowest in %d ms%n", amounts.size(), maxWriteNanos / 1_000_000);
  }
}
