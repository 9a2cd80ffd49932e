package io.freshpipe.bench.run;

import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.bench.report.Measurements;
import io.freshpipe.bench.report.Schedule;
import io.freshpipe.bench.workload.EventGenerator;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.protocol.Partitioner;
import io.freshpipe.protocol.message.RoutingTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One producer's thread. Each millisecond, it sends the events that have become due. */
final class ProducerDriver {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_BATCH_SIZE = 1000;

  /** Above this rate of one producer, a write call for each event would limit the generator. */
  private static final double MAX_UNBATCHED_RATE = 30_000;

  /** Level {@code n} holds events about {@code 2^n} sends old, so resend delays are log-uniform. */
  private static final int RESEND_LEVEL_COUNT = 20;

  private final RunContext context;
  private final Measurements measurements;
  private final ProbeReader probes;
  private final Pacer pacer;
  private final EventGenerator generator;
  private final EventSender originals;
  private final EventSender resends;
  private final ToIntFunction<GeneratedEvent> partitioner;
  private final PendingRequests pending = new PendingRequests();
  private final @Nullable TrackedWrite[] resendCandidates = new TrackedWrite[RESEND_LEVEL_COUNT];
  private final boolean timesEachEvent;
  private final double resentShare;
  private final double probeShare;
  private final double decidedShare;
  private final @Nullable ProducerSources sources;
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();
  private long sequence;

  private record Send(TrackedWrite write, long dueNanos, boolean probe) {}

  private record Completion(List<Send> batch, Recorder.CompletedCall call) {}

  /** Resends go through the next producer, as after a failover of the source. */
  ProducerDriver(
      RunContext context,
      Schedule schedule,
      Measurements measurements,
      ProbeReader probes,
      RoutingTable table,
      IntFunction<EventSender> senderFactory,
      int index,
      @Nullable ProducerSources sources) {
    this.sources = sources;
    this.context = context;
    this.measurements = measurements;
    this.probes = probes;
    Workload workload = context.workload();

    generator = new EventGenerator(workload, "producer " + index);
    double rate = workload.getEventRate() / context.options().producerCount();
    timesEachEvent = rate <= MAX_UNBATCHED_RATE;
    pacer =
        new Pacer(
            schedule,
            rate,
            workload.getScale().loadFactor(),
            context.options().burst(),
            generator.getRandom());
    originals = sources == null ? senderFactory.apply(index) : sources;
    resends = senderFactory.apply((index + 1) % context.options().producerCount());
    partitioner = createPartitioner(workload, table);
    resentShare = workload.getFile().load().resentShare();
    probeShare = workload.getProbeShare();
    decidedShare = context.options().decides() ? workload.getDecidedShare() : 0;
  }

  /** Maps an event to its first key's partition. Only the measurements use it, not the checker. */
  static ToIntFunction<GeneratedEvent> createPartitioner(Workload workload, RoutingTable table) {

    int[] firstEntityIds =
        workload.getStreams().stream()
            .mapToInt(stream -> stream.keySpaces().getFirst().findEntityId(table.catalog()))
            .toArray();
    return event -> {
      String key = String.valueOf(event.values()[event.stream().keyFieldIndexes().getFirst()]);
      return Partitioner.computePartition(
          firstEntityIds[event.stream().id()],
          key.getBytes(StandardCharsets.UTF_8),
          table.replicas().size());
    };
  }

  void sendEvents() throws IOException, InterruptedException {
    RunClock clock = context.clock();
    while (pacer.hasNext()) {
      boolean awaitsResponse = pending.getCount() > 0;
      recordCompletions();
      long wakeNanos =
          awaitsResponse ? Math.min(pacer.peekDueNanos(), clock.getNanos()) : pacer.peekDueNanos();
      clock.sleepUntil(Math.ceilDiv(wakeNanos, TICK_NANOS) * TICK_NANOS);
      long nowNanos = clock.getNanos();
      long eventTime =
          System.currentTimeMillis() - (sources == null ? 0 : sources.getDelayMillis());
      List<Send> batch = new ArrayList<>();
      while (pacer.hasNext() && pacer.peekDueNanos() <= nowNanos && batch.size() < MAX_BATCH_SIZE) {
        addDueEvent(pacer.takeDueNanos(), nowNanos, eventTime, batch);
      }
      recordFirstSends(batch);
      if (sources != null) {
        batch.stream()
            .collect(Collectors.groupingBy(send -> send.write.getEvent().stream().id()))
            .values()
            .forEach(streamBatch -> sendBatch(originals, streamBatch));
        sources.advanceTime(eventTime);
      } else if (timesEachEvent) {
        batch.forEach(send -> sendBatch(originals, List.of(send)));
      } else if (!batch.isEmpty()) {
        sendBatch(originals, batch);
      }
      originals.flush();
      resends.flush();
    }
    pending.awaitResponses("writes", this::recordCompletions);
    if (sources != null) {
      sources.retire();
    }
  }

  private void addDueEvent(long dueNanos, long nowNanos, long eventTime, List<Send> batch) {
    if (nowNanos - dueNanos > Pacer.MAX_LATENESS_NANOS) {
      context.recorder().submitTask(() -> measurements.recordRefusedWrite(dueNanos));
      return;
    }
    RandomGenerator random = generator.getRandom();
    TrackedWrite earlier = random.nextDouble() < resentShare ? selectResend(random) : null;
    if (earlier != null) {
      sendBatch(resends, List.of(new Send(earlier, dueNanos, false)));
    } else {
      GeneratedEvent event =
          generator.createLiveEvent(eventTime, pacer.computeElapsedMillis(dueNanos));
      // Decisions send this share of the first stream. What remains is still a Poisson process.
      if (decidedShare > 0 && event.stream().id() == 0 && random.nextDouble() < decidedShare) {
        return;
      }
      if (event.stream().spec().reference() != null) {
        GeneratedEvent referenced = context.recorder().getReferencedEvents().selectEvent(random);
        if (referenced == null) {
          return;
        }
        event = context.workload().getEnrichment().referTo(event, referenced);
      }
      batch.add(
          new Send(new TrackedWrite(event, nowNanos), dueNanos, random.nextDouble() < probeShare));
    }
  }

  private @Nullable TrackedWrite selectResend(RandomGenerator random) {
    int levelCount =
        Math.clamp(Long.SIZE - Long.numberOfLeadingZeros(sequence), 1, RESEND_LEVEL_COUNT);
    return resendCandidates[random.nextInt(levelCount)];
  }

  private void recordFirstSends(List<Send> batch) {
    context.recorder().recordSends(listWrites(batch));
    for (Send send : batch) {
      resendCandidates[Math.min(Long.numberOfTrailingZeros(++sequence), RESEND_LEVEL_COUNT - 1)] =
          send.write;
    }
  }

  private static List<TrackedWrite> listWrites(List<Send> batch) {
    List<TrackedWrite> writes = new ArrayList<>(batch.size());
    for (Send send : batch) {
      writes.add(send.write);
    }
    return writes;
  }

  private void sendBatch(EventSender sender, List<Send> batch) {
    List<TrackedWrite> writes = listWrites(batch);
    long sentNanos = context.clock().getNanos();
    pending.addRequest();
    context
        .tasks()
        .handleResult(
            sender.sendEvents(writes),
            outcomes -> {
              long receivedNanos = context.clock().getNanos();
              completions.add(
                  new Completion(
                      batch, new Recorder.CompletedCall(outcomes, sentNanos, receivedNanos)));
              Completion oldest = completions.peek();
              if (oldest != null && receivedNanos - oldest.call.receivedNanos() > 2 * TICK_NANOS) {
                // The producer's thread is blocked, as by a full buffer.
                recordCompletions();
              }
              for (int index = 0; index < batch.size(); index++) {
                if (batch.get(index).probe) {
                  probes.startProbe(outcomes.get(index), batch.get(index).dueNanos);
                }
              }
              pending.removeRequest();
            });
  }

  /** Hands a tick's results to each thread of the recorder in one task. */
  private synchronized void recordCompletions() {
    List<Completion> completed = new ArrayList<>();
    for (Completion next = completions.poll(); next != null; next = completions.poll()) {
      completed.add(next);
    }
    if (!completed.isEmpty()) {
      context.recorder().checkCalls(completed.stream().map(Completion::call).toList());
      context.recorder().submitTask(() -> completed.forEach(this::recordOutcomes));
    }
  }

  /** Runs on the thread of the measurements. */
  private void recordOutcomes(Completion completion) {
    Recorder.CompletedCall call = completion.call;
    for (int index = 0; index < completion.batch.size(); index++) {
      long dueNanos = completion.batch.get(index).dueNanos;
      measurements.recordLateness(dueNanos, call.sentNanos());
      recordOutcome(
          measurements, partitioner, call.outcomes().get(index), dueNanos, call.receivedNanos());
    }
  }

  static void recordOutcome(
      Measurements measurements,
      ToIntFunction<GeneratedEvent> partitioner,
      WriteOutcome outcome,
      long dueNanos,
      long receivedNanos) {
    if (outcome.isAcknowledged()) {
      measurements.recordAcknowledgment(
          dueNanos,
          receivedNanos,
          partitioner.applyAsInt(outcome.write().getEvent()),
          outcome.status() == WriteOutcome.Status.DUPLICATE);
    } else {
      measurements.recordRefusedWrite(outcome.write().getEvent(), dueNanos, receivedNanos);
    }
  }
}
