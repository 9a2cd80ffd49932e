package io.freshpipe.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.storage.objects.IdentifiedStore;
import io.freshpipe.server.config.ObjectStoreConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Answers of S3 and its relatives that the integration tests' server does not give. */
class S3StoreTest {
  private final List<HttpExchange> requests = new CopyOnWriteArrayList<>();
  private volatile Function<HttpExchange, Answer> responder = _ -> new Answer(200, "");
  @TempDir private Path directory;
  private HttpServer server;
  private URI endpoint;
  private ObjectStore store;

  private record Answer(int status, String body) {
    static Answer createError(int status, String code) {
      return new Answer(
          status, "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(code, code));
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.start();
    endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store =
        openStore(
            Files.writeString(
                directory.resolve("s3.yaml"), "{access_key_id: test, secret_access_key: test}"));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  /** Object Lock requires the checksums, and Cloudflare R2 the equal sizes. */
  @Test
  void partsHaveChecksumsAndEqualSizes() throws Exception {
    responder =
        request ->
            new Answer(
                200,
                request.getRequestMethod().equals("POST")
                    ? "<Result><UploadId>u</UploadId></Result>"
                    : "");
    store.writeObject("small", new byte[3]);
    try (FileStore.Writer writer = store.createObject("large")) {
      writer.write(new byte[6 << 20], 0, 6 << 20);
      writer.write(new byte[5 << 20], 0, 5 << 20);
      writer.publish();
    }

    assertThat(requests)
        .filteredOn(request -> request.getRequestMethod().equals("PUT"))
        .map(request -> request.getRequestHeaders().getFirst("Content-MD5"))
        .containsExactly(hashZeros(3), hashZeros(5 << 20), hashZeros(5 << 20), hashZeros(1 << 20));
  }

  @Test
  void deletionSucceedsForAnAbsentKeyButNotForAnAbsentBucket() throws IOException {
    responder = _ -> Answer.createError(404, "NoSuchKey");
    store.deleteObject("key");

    responder = _ -> Answer.createError(404, "NoSuchBucket");
    assertThatThrownBy(() -> store.deleteObject("key")).hasMessageContaining("NoSuchBucket");
  }

  @Test
  void onlyAVersionedBucketMustPermitAListingOfVersions() throws IOException {
    responder =
        request ->
            request.getRequestMethod().equals("GET")
                ? Answer.createError(403, "AccessDenied")
                : new Answer(200, "");
    store.writeObject("key", new byte[1]);
    assertThat(store.listNoncurrentVersions("segments")).isEmpty();

    responder =
        responder.compose(
            request -> {
              request.getResponseHeaders().add("x-amz-version-id", "v");
              return request;
            });
    store.writeObject("key", new byte[1]);
    assertThatThrownBy(() -> store.listNoncurrentVersions("segments"))
        .hasMessageContaining("AccessDenied");
  }

  @Test
  void missingIdentityIsExplainedByTheRefusedPut() {
    responder =
        request ->
            request.getRequestMethod().equals("PUT")
                ? Answer.createError(400, "InvalidRequest")
                : new Answer(200, "<ListBucketResult/>");

    assertThatThrownBy(() -> IdentifiedStore.checkWriteAccess(store))
        .hasMessageContaining("InvalidRequest");
  }

  /** Every source of the SDK's credential chain is a temporary file or this test's server. */
  @Test
  void defaultCredentialsExchangeAWebIdentityToken() throws IOException {
    assumeTrue(
        System.getenv().keySet().stream()
            .noneMatch(name -> name.matches("AWS_(ACCESS_KEY|CONTAINER|PROFILE).*")),
        "the environment has AWS credentials");
    String emptyFile = Files.createFile(directory.resolve("empty")).toString();
    Map<String, String> properties =
        Map.of(
            "aws.configFile",
            emptyFile,
            "aws.sharedCredentialsFile",
            emptyFile,
            "aws.disableEc2Metadata",
            "true",
            "aws.ec2MetadataServiceEndpoint",
            endpoint.toString(),
            "aws.endpointUrl",
            endpoint.toString(),
            "aws.endpointUrlSts",
            endpoint.toString(),
            "aws.region",
            "us-east-1",
            "aws.roleArn",
            "arn:aws:iam::000000000000:role/test",
            "aws.webIdentityTokenFile",
            Files.writeString(directory.resolve("token"), "token").toString());
    responder =
        request ->
            new Answer(
                200,
                request.getRequestMethod().equals("PUT")
                    ? ""
                    : """
                    <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
                    <AccessKeyId>role-key</AccessKeyId><SecretAccessKey>test</SecretAccessKey>
                    <SessionToken>test</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration>
                    </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
                    """);
    properties.forEach(System::setProperty);
    try {
      openStore(null).writeObject("key", new byte[1]);
    } finally {
      properties.keySet().forEach(System::clearProperty);
    }

    assertThat(requests.getLast().getRequestHeaders().getFirst("Authorization"))
        .contains("Credential=role-key/");
  }

  private ObjectStore openStore(Path credentialsFile) {
    return new S3Store(
        new ObjectStoreConfig(
            URI.create("s3://history/test"), endpoint, "us-east-1", credentialsFile, 0));
  }

  private static String hashZeros(int byteCount) throws Exception {
    return Base64.getEncoder()
        .encodeToString(MessageDigest.getInstance("MD5").digest(new byte[byteCount]));
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    requests.add(exchange);
    Answer answer = responder.apply(exchange);
    byte[] body = answer.body().getBytes(UTF_8);
    exchange.sendResponseHeaders(answer.status(), body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
