package io.freshpipe.server.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

class UnsupportedRequestsTest {
  @Test
  void consumerReportsThatGroupsAreUnsupported() throws IOException {
    FakeBackend backend = new FakeBackend();
    try (KafkaServer server =
        new KafkaServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            backend,
            KafkaAuthenticator.ALLOW_ALL,
            _ -> {},
            KafkaLimits.DEFAULT)) {
      backend.setPorts(server.getPort(), server.getPort(), server.getPort());
      Map<String, Object> config =
          Map.of("bootstrap.servers", "127.0.0.1:" + server.getPort(), "group.id", "readers");
      try (var consumer =
          new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
        consumer.subscribe(List.of("payments"));

        assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(60)))
            .hasMessageContaining("does not support JOIN_GROUP");
      }
    }
  }
}
