package io.freshpipe.bench.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws events and decision keys from a seed. One thread owns each instance. */
public final class EventGenerator {
  private static final double MIN_LATENESS_MILLIS = 1000;
  private static final double MAX_LATENESS_MILLIS = 24 * 3600 * 1000;

  private final Workload workload;
  private final SplittableRandom random;
  private final List<StreamModel> streams;
  private final List<KeySpace> keySpaces;
  private final double[] cumulativeRates;
  private final List<@Nullable ValueSampler[]> samplers = new ArrayList<>();
  private final @Nullable ValueSampler[] burstSamplers;
  private final WorkloadFile.Bursts bursts;
  private final int concurrentBurstCount;

  private final double hotKeyShare;
  private final double hotKeyDecisionShare;
  private final int hotKeySpaceId;
  private final int[] keys;

  /** Instances with different values of {@code purpose} draw independent sequences. */
  public EventGenerator(Workload workload, String purpose) {
    this.workload = workload;
    WorkloadFile file = workload.getFile();
    Scale scale = workload.getScale();
    random =
        new SplittableRandom(
            mix(mix(scale.seed(), scale.generatorIndex()), (purpose + scale.keyTag()).hashCode()));
    streams = workload.getStreams();
    keySpaces = workload.getKeySpaces();
    keys = new int[keySpaces.size()];
    cumulativeRates = new double[streams.size()];
    double rate = workload.getHotKeyRate();
    for (StreamModel stream : streams) {
      rate += workload.getZipfRate(stream);
      cumulativeRates[stream.id()] = rate;
      samplers.add(createSamplers(stream, Map.of()));
    }

    WorkloadFile.HotKey hotKey = file.hotKey();
    hotKeyShare = workload.getHotKeyRate() / cumulativeRates[0];
    hotKeyDecisionShare = workload.getHotKeyDecisionShare();
    hotKeySpaceId = hotKey == null ? -1 : workload.getKeySpace(hotKey.entity()).getId();
    bursts =
        Objects.requireNonNullElse(file.bursts(), new WorkloadFile.Bursts(0, 1, 1, 1, Map.of()));
    burstSamplers = createSamplers(streams.getFirst(), bursts.values());
    double burstEventCount = cumulativeRates[0] * bursts.share() * bursts.durationMillis() / 1000;
    concurrentBurstCount = (int) Math.max(1, burstEventCount / bursts.eventCount());
  }

  private @Nullable ValueSampler[] createSamplers(
      StreamModel stream, Map<String, WorkloadFile.Value> overrides) {
    WorkloadFile file = workload.getFile();
    Map<String, String> types =
        Workload.getRequired(file.pipeline().streams(), stream.name(), "stream").fields();
    Map<String, WorkloadFile.Value> specs =
        new HashMap<>(Workload.getRequired(file.traffic(), stream.name(), "stream").values());
    specs.putAll(overrides);
    @Nullable ValueSampler[] result = new ValueSampler[types.size()];
    specs.forEach(
        (field, spec) -> {
          ValueSampler sampler =
              new ValueSampler(field, Workload.getRequired(types, field, "field"), spec);
          result[stream.fieldNames().indexOf(field)] = sampler;
        });
    return result;
  }

  /** Returns a live event, which may be late. {@code elapsedMillis} selects the current bursts. */
  public GeneratedEvent createLiveEvent(long nowMillis, long elapsedMillis) {
    return createEvent(
        nowMillis - sampleLatenessMillis(workload.getFile().load(), random), elapsedMillis, false);
  }

  /** Returns the event of a decision, which is of the first stream and is never late. */
  public GeneratedEvent createDecisionEvent(long nowMillis, long elapsedMillis) {
    return createEvent(streams.getFirst(), nowMillis, elapsedMillis, false);
  }

  /** Returns how long after its event time a live event is sent. */
  public static long sampleLatenessMillis(WorkloadFile.Load load, RandomGenerator random) {
    if (random.nextDouble() >= load.lateShare()) {
      return 0;
    }
    double maxMillis = Math.min(MAX_LATENESS_MILLIS, load.computeHistoryLength().toMillis() / 4.0);
    return (long) ValueSampler.sampleLogUniform(MIN_LATENESS_MILLIS, maxMillis, random);
  }

  /** Returns the historical event at position {@code sequence} of an import. */
  public GeneratedEvent createHistoricalEvent(long eventTime, long sequence) {
    double eventRate = cumulativeRates[cumulativeRates.length - 1];
    return createEvent(eventTime, (long) (-1000 * sequence / eventRate), true);
  }

  /** Returns a key index for each key space, by id. The next call overwrites the array. */
  public int[] sampleDecisionKeys(long elapsedMillis) {
    sampleKeys(true, hotKeyDecisionShare, elapsedMillis);
    return keys;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  private GeneratedEvent createEvent(long eventTime, long elapsedMillis, boolean backfill) {
    StreamModel stream = streams.get(ValueSampler.sampleWeighted(cumulativeRates, random));
    return createEvent(stream, eventTime, elapsedMillis, backfill);
  }

  private GeneratedEvent createEvent(
      StreamModel stream, long eventTime, long elapsedMillis, boolean backfill) {
    boolean inBurst = sampleKeys(stream.id() == 0, hotKeyShare, elapsedMillis);
    @Nullable ValueSampler[] fieldSamplers = inBurst ? burstSamplers : samplers.get(stream.id());
    @Nullable Object[] values = new Object[fieldSamplers.length];
    for (int field = 0; field < values.length; field++) {
      ValueSampler sampler = fieldSamplers[field];
      values[field] = sampler == null ? null : sampler.sampleValue(random);
    }
    int[] keyIndexes = new int[stream.keySpaces().size()];
    for (int slot = 0; slot < keyIndexes.length; slot++) {
      KeySpace keySpace = stream.keySpaces().get(slot);
      keyIndexes[slot] = keys[keySpace.getId()];
      values[stream.keyFieldIndexes().get(slot)] = keySpace.formatKey(keyIndexes[slot]);
    }
    String eventId = new UUID(random.nextLong(), random.nextLong()).toString();
    if (stream.eventIdIndex() >= 0) {
      values[stream.eventIdIndex()] = eventId;
    }
    workload.getEnrichment().fillLookups(stream, values);
    return new GeneratedEvent(stream, eventId, eventTime, backfill, keyIndexes, values);
  }

  /** Fills {@code keys}, and returns whether they belong to a burst. */
  private boolean sampleKeys(boolean firstStream, double hotShare, long elapsedMillis) {
    double point = firstStream ? random.nextDouble() : 1;
    if (point >= hotShare && point < hotShare + bursts.share()) {
      // A burst's keys depend only on the seed and the time, so decisions read them too.
      long period = Math.floorDiv(elapsedMillis, bursts.durationMillis());
      long burst =
          mix(mix(workload.getScale().seed(), period), random.nextInt(concurrentBurstCount));
      for (int id = 0; id < keys.length; id++) {
        int choice = id == 0 ? random.nextInt(bursts.primaryKeyCount()) : -id;
        keys[id] = keySpaces.get(id).selectSampledKey(mix(burst, choice));
      }
      return true;
    }
    keys[0] = keySpaces.getFirst().sampleKey(random);
    for (int id = 1; id < keys.length; id++) {
      keys[id] = keySpaces.get(id).sampleRelatedKey(random, keys[0]);
    }
    if (point < hotShare) {
      keys[hotKeySpaceId] =
          workload.getScale().generatorIndex() == 0 ? 0 : KeySpace.FOREIGN_HOT_KEY;
    }
    return false;
  }

  private static long mix(long seed, long value) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + value).nextLong();
  }
}
