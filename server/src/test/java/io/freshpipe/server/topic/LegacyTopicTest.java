package io.freshpipe.server.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.server.config.KafkaClusterConfig;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Reads the message formats before Kafka 0.11. The mock answers as Kafka 2.8 does for a topic with
 * {@code message.format.version=0.10.2}, which a current broker cannot create.
 */
@Timeout(60)
class LegacyTopicTest {
  private static final String TOPIC = "payments";
  private static final int LEADER_EPOCH = 3;
  private static final Map<ApiKeys, Integer> MAX_VERSIONS =
      Map.of(
          ApiKeys.METADATA, 11,
          ApiKeys.FETCH, 12,
          ApiKeys.LIST_OFFSETS, 6,
          ApiKeys.OFFSET_FOR_LEADER_EPOCH, 4);

  private ServerSocket broker;
  private KafkaCursor cursor;
  private volatile MemoryRecords log = MemoryRecords.EMPTY;
  private volatile OffsetForLeaderEpochResponseData.EpochEndOffset epochEnd =
      new OffsetForLeaderEpochResponseData.EpochEndOffset();

  @BeforeEach
  void startBroker() throws IOException {
    broker = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(this::serveConnections);
    Map<String, String> properties =
        Map.of("bootstrap.servers", "127.0.0.1:" + broker.getLocalPort());
    cursor =
        new KafkaCursor(
            KafkaCursor.createProperties(
                new KafkaClusterConfig(properties, null, Map.of()), "test"),
            TOPIC);
  }

  @AfterEach
  void stopBroker() throws IOException {
    cursor.close();
    broker.close();
  }

  @ParameterizedTest
  @CsvSource({"0, NONE", "0, GZIP", "1, NONE", "1, GZIP", "1, SNAPPY", "1, LZ4"})
  void onlyTheSizeOfAValueMakesItOversized(byte magic, CompressionType compression)
      throws Exception {
    log =
        MemoryRecords.withRecords(
            magic,
            Compression.of(compression).build(),
            new SimpleRecord(5, new byte[] {9}, new byte[] {1, 2}),
            new SimpleRecord(6, new byte[] {9}, null),
            new SimpleRecord(7, null, new byte[BoundedRecord.MAX_VALUE_BYTES + 1]));

    List<TopicCursor.Entry> entries = pollEntries(0, TopicPosition.NO_EPOCH).subList(0, 3);

    assertThat(entries).map(TopicCursor.Entry::isOversized).containsExactly(false, false, true);
    assertThat(entries).noneMatch(TopicCursor.Entry::followsCompactedRecord);
    assertThat(entries.get(0).value()).containsExactly(1, 2);
    assertThat(entries.get(1).value()).isNull();
    assertThat(entries.get(2).value()).hasSizeLessThan(FetchedBatches.TARGET_POLL_BYTES);
  }

  @Test
  void brokerWithoutLeaderEpochsReportsNoTruncation() throws Exception {
    log =
        MemoryRecords.withRecords(
            (byte) 1,
            Compression.NONE,
            new SimpleRecord(5, new byte[] {1}),
            new SimpleRecord(6, new byte[] {2}));

    assertThat(pollEntries(1, LEADER_EPOCH).getFirst().value()).containsExactly(2);
  }

  @Test
  void epochThatEndsBelowThePositionIsATruncation() {
    epochEnd =
        new OffsetForLeaderEpochResponseData.EpochEndOffset().setLeaderEpoch(2).setEndOffset(4);

    assertThatThrownBy(() -> pollEntries(7, 2))
        .isInstanceOfSatisfying(
            TopicCursor.MissingPositionException.class,
            failure -> assertThat(failure.newOffsets).isEqualTo(Map.of(0, 4L)));
  }

  private List<TopicCursor.Entry> pollEntries(long offset, int leaderEpoch)
      throws TopicCursor.MissingPositionException {
    List<TopicCursor.Entry> entries = new ArrayList<>();
    while (entries.isEmpty()) {
      entries.addAll(
          cursor.pollEntries(
              Map.of(0, new TopicPosition(offset, leaderEpoch, 0, 0)), Duration.ofMillis(50)));
    }
    return entries;
  }

  private void serveConnections() {
    try {
      while (true) {
        Socket connection = broker.accept();
        Thread.startVirtualThread(() -> answerRequests(connection));
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }

  private void answerRequests(Socket connection) {
    try (connection) {
      DataInputStream input = new DataInputStream(connection.getInputStream());
      DataOutputStream output = new DataOutputStream(connection.getOutputStream());
      while (true) {
        RequestHeader request =
            RequestHeader.parse(ByteBuffer.wrap(input.readNBytes(input.readInt())));
        ByteBuffer response =
            RequestUtils.serialize(
                request.toResponseHeader().data(),
                request.toResponseHeader().headerVersion(),
                createResponse(request.apiKey()),
                request.apiVersion());
        output.writeInt(response.remaining());
        output.write(Utils.toArray(response));
      }
    } catch (IOException _) {
      // The consumer has closed the connection.
    }
  }

  private ApiMessage createResponse(ApiKeys api) {
    return switch (api) {
      case API_VERSIONS -> {
        ApiVersionsResponseData response = new ApiVersionsResponseData();
        MAX_VERSIONS.forEach(
            (key, version) ->
                response
                    .apiKeys()
                    .add(
                        new ApiVersionsResponseData.ApiVersion()
                            .setApiKey(key.id)
                            .setMaxVersion(version.shortValue())));
        yield response;
      }
      case METADATA -> {
        MetadataResponseData response = new MetadataResponseData();
        response
            .brokers()
            .add(
                new MetadataResponseData.MetadataResponseBroker()
                    .setHost("127.0.0.1")
                    .setPort(broker.getLocalPort()));
        var partition =
            new MetadataResponseData.MetadataResponsePartition().setLeaderEpoch(LEADER_EPOCH);
        response
            .topics()
            .add(
                new MetadataResponseData.MetadataResponseTopic()
                    .setName(TOPIC)
                    .setPartitions(List.of(partition)));
        yield response;
      }
      case OFFSET_FOR_LEADER_EPOCH -> {
        OffsetForLeaderEpochResponseData response = new OffsetForLeaderEpochResponseData();
        response
            .topics()
            .add(
                new OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult()
                    .setTopic(TOPIC)
                    .setPartitions(List.of(epochEnd)));
        yield response;
      }
      case LIST_OFFSETS -> {
        var partition = new ListOffsetsResponseData.ListOffsetsPartitionResponse().setOffset(0);
        yield new ListOffsetsResponseData()
            .setTopics(
                List.of(
                    new ListOffsetsResponseData.ListOffsetsTopicResponse()
                        .setName(TOPIC)
                        .setPartitions(List.of(partition))));
      }
      case FETCH -> {
        var partition = new FetchResponseData.PartitionData().setRecords(log);
        yield new FetchResponseData()
            .setResponses(
                List.of(
                    new FetchResponseData.FetchableTopicResponse()
                        .setTopic(TOPIC)
                        .setPartitions(List.of(partition))));
      }
      default -> throw new IllegalArgumentException("unexpected request " + api);
    };
  }
}
