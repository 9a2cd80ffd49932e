package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshpipe.cli.SidecarProcess;
import io.freshpipe.cli.api.ClusterFixture.Answer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** A sidecar process beside three node processes. */
@Timeout(180)
class SidecarIntegrationTest {
  private static final String EVENTS_PATH = "/v1/streams/payments/events";
  private static final String PYTHON = System.getenv().getOrDefault("PYTHON", "python3");
  private static final String RESOURCE_DIRECTORY = "src/test/resources/sidecar/";

  @TempDir private Path directory;
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  private String sidecarUrl;

  @Test
  void servesDecisionsAndEventsWithoutTheNodeOfItsUrl() throws Exception {
    try (ClusterFixture fixture = new ClusterFixture(directory)) {
      fixture.startCluster();
      fixture.runSuccessfully(
          "apply",
          fixture.writeFile(
              "source.yaml",
              "streams: {logins: {retention: 1d, fields: {card_id: string}, keys: {card: card_id}, sources: [gateway]}}"));
      String clusterUrl = fixture.getCluster().getNode(1).httpUrl();
      Process sidecar = SidecarProcess.startProcess(clusterUrl);
      try {
        sidecarUrl = sidecar.inputReader().readLine().replace("Listening on ", "");
        assertThat(getStatus("/readyz")).isEqualTo(200);
        Answer written = post(EVENTS_PATH, formatPayment("p-1"));
        assertThat(written.json().at("/results/0/status").asString()).isEqualTo("ACCEPTED");
        assertThat(
                readCard(",\"session_token\":" + written.json().path("session_token"))
                    .json()
                    .at("/results/0/features"))
            .isEqualTo(fixture.readFeatures("c"));
        assertOtherRequestsNameTheCluster(clusterUrl);

        fixture.getCluster().killNode(1);

        Answer decision =
            readCard(",\"write\":{\"stream\":\"payments\",\"event\":" + formatPayment("p-2") + "}");
        assertThat(decision.json().at("/write/status").asString()).isIn("ACCEPTED", "DUPLICATE");
        assertThat(readCard("").json().at("/results/0/features/count_1d").asInt()).isEqualTo(2);

        fixture.getCluster().killAllNodes();

        await().atMost(Duration.ofSeconds(30)).until(() -> getStatus("/readyz") == 503);
        assertThat(getStatus("/healthz")).isEqualTo(200);
        assertThat(
                post("/v1/context", "{\"reads\":[{\"view\":\"cards\",\"key\":\"c\"}]}")
                    .json()
                    .path("status")
                    .asString())
            .isEqualTo("REFUSED");
        sidecar.destroy();
        assertThat(sidecar.waitFor(30, TimeUnit.SECONDS)).isTrue();
        assertThat(sidecar.exitValue()).isZero();
      } finally {
        sidecar.destroyForcibly();
      }
    }
  }

  @Test
  void servesGeneratedPythonStubsAndThePythonClient() throws Exception {
    assumeTrue(
        new ProcessBuilder(PYTHON, "-c", "import grpc, google.protobuf").start().waitFor() == 0
            && new ProcessBuilder("which", "grpc_python_plugin").start().waitFor() == 0,
        "grpcio, protobuf or grpc_python_plugin is not installed");
    runProgram(
        "sh",
        "-c",
        "protoc --plugin=protoc-gen-grpc=\"$(which grpc_python_plugin)\" \"$@\"",
        "sh",
        "--proto_path=../server/src/main/resources/freshpipe/v1",
        "--python_out=" + directory,
        "--grpc_out=" + directory,
        "context.proto");
    try (ClusterFixture fixture = new ClusterFixture(directory)) {
      fixture.startNodes();
      fixture.runSuccessfully("apply", RESOURCE_DIRECTORY + "pipeline.yaml", "--wait");
      String clusterUrl = fixture.getCluster().getNode(1).httpUrl();
      Process sidecar = SidecarProcess.startProcess(clusterUrl);
      try {
        runProgram(
            PYTHON,
            RESOURCE_DIRECTORY + "sidecar_checks.py",
            clusterUrl,
            sidecar.inputReader().readLine().replace("Listening on ", ""),
            sidecar.inputReader().readLine().replace("gRPC on ", ""));
      } finally {
        sidecar.destroyForcibly();
      }
    }
  }

  private void runProgram(String... command) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("PYTHONPATH", "../clients/python:" + directory);
    Process process = builder.start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }

  private void assertOtherRequestsNameTheCluster(String clusterUrl) throws Exception {
    for (String path : new String[] {"/v1/pipeline", "/v1/tables/merchants/rows"}) {
      Answer answer = post(path, "");
      assertThat(answer.status()).isEqualTo(404);
      assertThat(answer.json().path("error").asString()).contains(clusterUrl);
    }
    Answer sourceWrite = post("/v1/streams/logins/events?source=gateway", formatPayment("p-3"));
    assertThat(sourceWrite.status()).isEqualTo(400);
    assertThat(sourceWrite.json().path("error").asString()).contains(clusterUrl);
  }

  private static String formatPayment(String eventId) {
    return ClusterFixture.createPayment(eventId, System.currentTimeMillis(), "c").toString();
  }

  private Answer readCard(String options) throws Exception {
    return post(
        "/v1/context",
        "{\"reads\":[{\"view\":\"cards\",\"key\":\"c\"}],\"timeout_ms\":20000" + options + "}");
  }

  private Answer post(String path, String body) throws Exception {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create(sidecarUrl + path))
                .version(HttpClient.Version.HTTP_1_1)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return new Answer(response.statusCode(), JsonMapper.shared().readTree(response.body()));
  }

  private int getStatus(String path) throws Exception {
    return http.send(
            HttpRequest.newBuilder(URI.create(sidecarUrl + path)).build(),
            HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
