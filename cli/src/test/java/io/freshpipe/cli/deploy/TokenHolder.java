package io.freshpipe.cli.deploy;

import io.freshpipe.cli.Main;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.LocalNode;
import io.freshpipe.client.Credentials;
import io.freshpipe.client.FreshpipeClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Uses each protocol of a cluster with TLS, with one of its tokens. */
record TokenHolder(LocalCluster cluster, String tokenName) {
  /** Returns the exit code, a space and the output. */
  String runCommand(String... arguments) throws IOException {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    Stream<String> options =
        Stream.of(
            "--url", cluster.getNode(1).httpUrl(),
            "--ca-file", cluster.getSecrets().getCaFile().toString(),
            "--token-file", cluster.getSecrets().getTokenFile(tokenName).toString());
    return Main.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(Stream.concat(Stream.of(arguments), options).toArray(String[]::new))
        + " "
        + output;
  }

  HttpResponse<String> sendRequest(LocalNode node, String method, String path, String body)
      throws Exception {
    Credentials credentials = cluster.getSecrets().readCredentials(tokenName);
    URI uri = URI.create(node.httpUrl() + path);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Authorization", credentials.createAuthorization(uri))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient http =
        HttpClient.newBuilder().sslContext(credentials.createHttpsContext()).build()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString());
    }
  }

  FreshpipeClient connectClient() throws IOException {
    return FreshpipeClient.builder()
        .bootstrap(cluster.getNode(1).clientAddress())
        .credentials(cluster.getSecrets().readCredentials(tokenName))
        .connect();
  }

  /** Sends each event in a request of its own. */
  void produceEvents(String topic, String... events) throws Exception {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            cluster.getNode(2).kafkaAddress(),
            "security.protocol",
            "SASL_SSL",
            "sasl.mechanism",
            "PLAIN",
            "sasl.jaas.config",
            "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"app\" password=\""
                + Files.readString(cluster.getSecrets().getTokenFile(tokenName)).strip()
                + "\";",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            cluster.getSecrets().getCaFile().toString());
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (String event : events) {
        producer.send(new ProducerRecord<>(topic, event)).get();
      }
    }
  }
}
