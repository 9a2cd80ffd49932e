import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteResult;

// Writes and reads one card with the Java client on the class path. The arguments are a node's URL
// and the card.
void main(String[] arguments) throws Exception {
  String card = arguments[1];
  try (FreshpipeClient client = FreshpipeClient.builder().bootstrap(arguments[0]).connect()) {
    WriteResult written =
        client.writeBlocking(
            "payments",
            Map.of("event_id", card, "event_time", Instant.now(), "card_id", card, "amount", 12));
    DecisionContext context = client.readBlocking(List.of(new KeyRead("cards", card)));
    if (!written.isAcknowledged()
        || context.getStatus() != ReadStatus.FRESH
        || !context.results().get(0).features().getValue("twice_the_sum").equals(24L)) {
      throw new AssertionError("expected a fresh sum of 12, but got " + written + " and " + context);
    }
  }
}
