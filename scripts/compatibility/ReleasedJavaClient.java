import io.freshpipe.client.*;

// Uses each request type with the Java client on the class path. Arguments: URL CARD_ID.
void main(String[] arguments) {
  String card = arguments[1];
  try (FreshpipeClient client = FreshpipeClient.builder().bootstrap(arguments[0]).connect();
      DeclaredSource source = client.openSource("logins", "gateway", Duration.ofMillis(100))) {
    Map<String, Object> event =
        Map.of("event_id", card, "event_time", Instant.now(), "card_id", card, "amount", 12);
    checkEqual(client.writeBlocking("payments", event).status(), WriteStatus.ACCEPTED);
    checkEqual(client.writeBlocking("payments", event).status(), WriteStatus.DUPLICATE);
    checkEqual(source.write(event).join().status(), WriteStatus.ACCEPTED);
    int streamId = client.getRoutingTable().catalog().findStream("logins").id();
    var report = client.reportSource(streamId, "gateway", client.getClusterTimeMillis()).join();
    checkEqual(report.getClass().getSimpleName(), "SourceWatermark");

    var reads = List.of(new KeyRead("cards", card), new KeyRead("absent", card));
    var options = ReadOptions.DEFAULT.withConsistency(Consistency.LATEST);
    List<ReadResult> results = client.readBlocking(reads, options).results();
    checkEqual(results.get(0).status(), ReadStatus.FRESH);
    checkEqual(results.get(0).features().getValue("amounts"), List.of(12L));
    checkEqual(results.get(0).features().getValue("twice_the_sum"), 24L);
    checkEqual(results.get(1).cause(), ReadCause.UNKNOWN_VIEW);
    checkEqual(client.inspectPartition(0).join().size(), 3);
  }
}

void checkEqual(Object actual, Object expected) {
  if (!expected.equals(actual)) {
    throw new AssertionError("got " + actual + "; expected " + expected);
  }
}
