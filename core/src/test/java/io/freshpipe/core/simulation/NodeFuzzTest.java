package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.core.log.state.LogTuning;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.Barrier;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.PartitionedWatermark;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.message.SourcePart;
import io.freshpipe.protocol.message.SourceProgress;
import io.freshpipe.protocol.message.WireCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Gives a running node mutated copies of the requests and frames that it receives. */
class NodeFuzzTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          random.split(),
          new SimulatedCluster.Shape(
              3,
              0,
              1,
              MILLISECOND,
              1L << 30,
              1L << 30,
              60_000,
              new LogTuning(10_000, SECOND, 1_000_000)));
  private final Timeline timeline = cluster.getTimeline();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void aMutatedPeerFrameDecodesOrIsReportedAsMalformed() {
    applyPipeline();
    SimulatedProcess process = Objects.requireNonNull(cluster.findProcess(1));
    int malformedCount = 0;
    for (int step = 0; step < 1000; step++) {
      timeline.runFor(5 * MILLISECOND);
      byte[] frame = Objects.requireNonNull(cluster.findProcess(1 + step % 3)).getLastSentFrame();
      for (int index = 0; index < 50; index++) {
        try {
          Runnable _ = process.getNode().decodePeerFrame(mutateBytes(frame));
        } catch (MalformedDataException expected) {
          malformedCount++;
        }
      }
    }
    assertThat(malformedCount).isBetween(1000, 49_000);
  }

  @Test
  void everyMutatedRequestThatDecodesIsAnsweredOnce() {
    applyPipeline();
    timeline.runFor(5 * SECOND);
    List<Request> requests =
        List.of(
            createWrite(),
            new Request.Read(1, 0, "card", 1, new byte[] {'c'}, 0, true, 100),
            new Request.Inspect(1, 0),
            new Request.GetRouting(1, -1),
            new Request.ReportSource(
                1,
                1,
                "east",
                new SourceProgress(
                    new SourcePart(1, 2),
                    new PartitionedWatermark<>(timeline.getWallMillis(), Map.of(0, 1L)),
                    new Barrier(1, 2, 3, 4),
                    Map.of(0, Barrier.NONE)),
                HistoryId.INITIAL));
    List<Response> responses = new ArrayList<>();
    int requestCount = 0;
    for (int index = 0; index < 20_000; index++) {
      ByteWriter encoded = new ByteWriter();
      WireCodec.writeRequest(
          requests.get(random.nextBoolean() ? 0 : random.nextInt(requests.size())), encoded);
      Request request;
      try {
        request = WireCodec.readRequest(new ByteReader(mutateBytes(encoded.toByteArray())));
      } catch (MalformedDataException expected) {
        continue;
      }
      SimulatedProcess process = Objects.requireNonNull(cluster.findProcess(1 + index % 3));
      process.runOnLoop(() -> process.getNode().onClientRequest(request, responses::add));
      requestCount++;
      timeline.runFor(MILLISECOND / 10);
    }
    timeline.runFor(130 * SECOND);
    assertThat(responses.size()).isEqualTo(requestCount);
    assertThat(responses)
        .hasAtLeastOneElementOfType(Response.Written.class)
        .hasAtLeastOneElementOfType(Response.Context.class);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(Objects.requireNonNull(cluster.findProcess(nodeId)).getNode().findUnreadyReason())
          .isNull();
    }
  }

  private void applyPipeline() {
    cluster.sendAdminCommand(
        cluster.pickMachine(),
        new AdminCommand.Apply(SimulatedPipeline.createFile("card", 1), 0),
        _ -> {});
    timeline.runFor(100 * MILLISECOND);
  }

  private Request createWrite() {
    SimulatedClient client = new SimulatedClient(cluster, 101);
    client.runOnLoop(
        () ->
            client.getCore().read(List.of(new KeyRead("card", "c")), ReadOptions.DEFAULT, _ -> {}));
    timeline.runFor(SECOND);
    Map<String, Object> event =
        Map.of("event_id", "e", "event_time", timeline.getWallMillis(), "card", "c", "amount", 5L);
    byte[] record = client.encodePayment(event).getRecords().getFirst().bytes();
    return new Request.Write(
        1,
        0,
        cluster.getNewestMetadata().version(),
        cluster.getNewestMetadata().history().getCurrentId(),
        false,
        record);
  }

  private byte[] mutateBytes(byte[] original) {
    byte[] bytes =
        Arrays.copyOf(
            original, original.length + (random.nextInt(8) == 0 ? random.nextInt(-2, 12) : 0));
    int start = random.nextInt(bytes.length);
    // A run of 0xFF makes a varint large or negative.
    boolean isRun = random.nextInt(4) == 0;
    Arrays.fill(
        bytes,
        start,
        Math.min(bytes.length, start + (isRun ? random.nextInt(1, 10) : 1)),
        (byte) (isRun ? -1 : random.nextInt()));
    return bytes;
  }
}
