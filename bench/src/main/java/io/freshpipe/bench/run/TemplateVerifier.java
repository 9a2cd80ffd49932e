package io.freshpipe.bench.run;

import io.freshpipe.bench.check.Violation;
import io.freshpipe.bench.workload.SeededHistory;
import io.freshpipe.bench.workload.TemplateKeys;
import io.freshpipe.bench.workload.TotalFeature;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Checks that a replay of a {@link SeededHistory} counted each of the template's events once. */
final class TemplateVerifier {
  private static final int KEY_COUNT = 64;
  private static final ReadOptions READ_OPTIONS =
      DecisionDriver.READ_OPTIONS.withTimeout(Duration.ofSeconds(30));

  private TemplateVerifier() {}

  static void verifyVersion(
      RunContext context,
      SeededHistory history,
      FreshpipeClient client,
      ViewModel view,
      int version) {
    TemplateKeys keys =
        new TemplateKeys(context.workload().getFile(), view.keySpace().getEntity(), history);
    int[] ranks =
        IntStream.range(0, KEY_COUNT)
            .map(index -> index * keys.getRankCount() / KEY_COUNT)
            .toArray();
    List<KeyRead> reads =
        IntStream.of(ranks)
            .mapToObj(rank -> new KeyRead(view.name(), version, keys.formatKey(rank, 0)))
            .toList();
    List<ReadResult> results = client.read(reads, READ_OPTIONS).join().results();
    List<TotalFeature> totals = TotalFeature.findAll(context.workload(), view);
    for (int index = 0; index < ranks.length; index++) {
      ReadResult result = results.get(index);
      String subject = view.name() + " version " + version + ", key " + result.key() + ": ";
      if (result.status() == ReadStatus.REFUSED) {
        context
            .recorder()
            .reportViolation(new Violation(Violation.Kind.UNREADABLE, subject + result.error()));
        continue;
      }
      // The read-back checks these partitions' rows, under the live keys.
      if (context
          .options()
          .seededReplays()
          .hasLiveKeys(
              context.workload().getFile(),
              view.name(),
              version,
              result.partition(),
              context.admin().getPartitionCount())) {
        continue;
      }
      for (TotalFeature total : totals) {
        Long expected =
            keys.countEventsSince(
                ranks[index],
                total.stream().name(),
                total.computeWindowStart(result.evaluatedAt()));
        Object actual = result.features().getValue(total.name());
        if (!expected.equals(actual)) {
          context
              .recorder()
              .reportViolation(
                  new Violation(
                      Violation.Kind.WRONG_VALUE,
                      subject + total.name() + " is " + actual + ", expected " + expected));
        }
      }
    }
  }
}
