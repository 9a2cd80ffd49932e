package io.freshpipe.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetadataHandlerTest {
  private static final short REQUEST_VERSION = 12;

  private final FakeBackend backend = new FakeBackend();

  @Test
  void namesOneLeaderForAProducerWhileItsProbeSucceeds() {
    assertThat(collectNamedLeaderIds()).hasSize(1);
  }

  /** One fixed choice could be a dead node, which the producer would then retry forever. */
  @Test
  void isolatedNodeNamesEachOtherNodeAndNeverItself() {
    backend.unreachableNodeIds.addAll(List.of(2, 3));
    assertThat(collectNamedLeaderIds()).containsExactlyInAnyOrder(2, 3);
  }

  @Test
  void isolatedNodeNamesNoNodeWithAnErasedAddress() {
    backend.unreachableNodeIds.addAll(List.of(2, 3));
    assertThat(collectNamedLeaderIds(FakeBackend.NO_PORT)).containsExactly(2);
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "2, 4", "3, 4"})
  void namesARunningNodeWhileTwoOfFourAreDown(int firstDeadId, int secondDeadId) {
    backend.setPorts(7002, 7012, 7022, 7032);
    backend.unreachableNodeIds.addAll(List.of(firstDeadId, secondDeadId));
    MetadataHandler handler = new MetadataHandler(backend);
    MetadataRequestData request = new MetadataRequestData().setTopics(null);

    assertThat(
            IntStream.range(0, 200)
                .mapToObj(
                    i ->
                        handler
                            .describeCluster(request, REQUEST_VERSION, "producer" + i, false)
                            .join()
                            .controllerId()))
        .doesNotContain(firstDeadId, secondDeadId);
  }

  @Test
  void deniesATopicOnlyIfAMetadataLeaderConfirmsItsAbsence() {
    assertThat(getTopicError("refunds")).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    backend.hasMetadataLeader = false;
    assertThat(getTopicError("refunds")).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    assertThat(getTopicError("payments")).isEqualTo(Errors.NONE);
  }

  @Test
  void nodeThatWithholdsItsRoutingTableNamesNoBroker() {
    backend.hasRoutingTable = false;
    assertThatThrownBy(this::collectNamedLeaderIds).isInstanceOf(ProtocolViolationException.class);
  }

  private Errors getTopicError(String topic) {
    backend.setPorts(7002, 7012, 7022);
    MetadataRequestData request =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)));
    return Errors.forCode(
        new MetadataHandler(backend)
            .describeCluster(request, REQUEST_VERSION, "producer", false)
            .join()
            .topics()
            .find(topic)
            .errorCode());
  }

  private Set<Integer> collectNamedLeaderIds() {
    return collectNamedLeaderIds(7022);
  }

  private Set<Integer> collectNamedLeaderIds(int thirdPort) {
    backend.setPorts(7002, 7012, thirdPort);
    MetadataHandler handler = new MetadataHandler(backend);
    MetadataRequestData request = new MetadataRequestData().setTopics(null);
    return IntStream.range(0, 100)
        .mapToObj(_ -> handler.describeCluster(request, REQUEST_VERSION, "producer", false).join())
        .map(response -> response.topics().find("payments").partitions().getFirst().leaderId())
        .collect(Collectors.toSet());
  }
}
