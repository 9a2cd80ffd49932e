package io.freshpipe.server.kafka;

import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StalledKeyTest {
  @Test
  @ExpectedToFail(
      value = "Kafka acknowledges a topic partition's batches in order",
      withExceptions = TimeoutException.class)
  void stalledKeyBlocksNoOtherKeyOfItsProducer() throws Exception {
    FakeBackend backend = new FakeBackend();
    try (KafkaServer server =
        new KafkaServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            backend,
            KafkaAuthenticator.ALLOW_ALL,
            _ -> {},
            KafkaLimits.DEFAULT)) {
      backend.setPorts(server.getPort(), server.getPort(), server.getPort());
      Producer<String, String> producer =
          new KafkaProducer<>(
              Map.of("bootstrap.servers", "127.0.0.1:" + server.getPort()),
              new StringSerializer(),
              new StringSerializer());
      try {
        backend.writeGate = new CompletableFuture<>();
        var _ = producer.send(new ProducerRecord<>("payments", TestRequests.createEvent(0)));
        await().until(() -> backend.writeGate.getNumberOfDependents() == 1);
        backend.writeGate = CompletableFuture.completedFuture(null);

        producer
            .send(
                new ProducerRecord<>(
                    "payments", TestRequests.createEvent(1).replace("\"c\"", "\"other\"")))
            .get(1, TimeUnit.SECONDS);
      } finally {
        producer.close(Duration.ZERO);
      }
    }
  }
}
