package io.freshpipe.server.format;

import io.freshpipe.server.config.ConfigException;
import io.freshpipe.server.config.KafkaClusterConfig;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Fetches schemas over Confluent's Schema Registry API, blocking. */
final class RegistryClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_REFERENCE_COUNT = 256;

  /** The most ids that a lagging or restored registry is assumed to lack. */
  static final int MAX_ID_LAG = 4096;

  /** No registry is assumed to skip this many ids, or to start above it. */
  private static final int MAX_ID_GAP = 1 << 24;

  private static final int MAX_CONCURRENT_REQUEST_COUNT = 16;

  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUEST_COUNT, true);
  // The highest id that the registry has returned, or 0.
  private final AtomicInteger highestId = new AtomicInteger();
  private final URI url;
  private final HttpClient http;
  private final @Nullable String authorization;

  /** The registry itself, and no proxy, has answered that it lacks a schema. */
  static final class MissingSchemaException extends IOException {
    private static final long serialVersionUID = 1;

    MissingSchemaException(String message) {
      super(message);
    }
  }

  /** The registry lacks a schema id, and that id is far from its sequence. */
  static final class InvalidIdException extends IOException {
    private static final long serialVersionUID = 1;

    InvalidIdException(String message) {
      super(message);
    }
  }

  RegistryClient(URI url, Map<String, String> properties) {
    this.url = url;
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    try (DefaultSslEngineFactory tls = new DefaultSslEngineFactory()) {
      tls.configure(new ConfigDef().withClientSslSupport().parse(properties));
      builder.sslContext(tls.sslContext());
    } catch (KafkaException e) {
      throw new ConfigException(
          "the schema_registry_properties of " + url + " are invalid: " + e.getMessage());
    }
    http = builder.build();
    String credentials = properties.get(KafkaClusterConfig.BASIC_CREDENTIALS);
    String token = properties.get(KafkaClusterConfig.BEARER_TOKEN);
    if (credentials != null) {
      authorization =
          "Basic "
              + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8));
    } else {
      authorization = token == null ? null : "Bearer " + token;
    }
  }

  /**
   * Returns the schemas that schema {@code id} needs, each after its references, and then that one.
   */
  List<RegisteredSchema> fetchSchemas(int id) throws IOException {
    JsonNode schema;
    try {
      schema = fetchById(id);
    } catch (MissingSchemaException e) {
      if (isOutsideSequence(id)) {
        throw new InvalidIdException(e.getMessage() + ", and has assigned no id near that one");
      }
      throw e;
    }
    List<RegisteredSchema> schemas = new ArrayList<>();
    addSchema("schema-" + id, schema, new HashSet<>(), schemas);
    return schemas;
  }

  private JsonNode fetchById(int id) throws IOException {
    JsonNode schema = fetchSchema(url.resolve("schemas/ids/" + id));
    highestId.accumulateAndGet(id, Math::max);
    return schema;
  }

  /**
   * Registries assign ids in ascending order from 1 or more. A registry that has returned no schema
   * may be an empty or a wrong one, so only {@link #MAX_ID_GAP} applies to it.
   */
  private boolean isOutsideSequence(int missingId) throws IOException {
    int distance = missingId - highestId.get();
    if (missingId == 0 || distance > MAX_ID_GAP) {
      return true;
    } else if (highestId.get() == 0 || distance <= MAX_ID_LAG) {
      return false;
    }
    // Other topics' schemas may have continued the sequence.
    for (int probeDistance : List.of(MAX_ID_LAG, 64, 1)) {
      try {
        fetchById(missingId - probeDistance);
        return false;
      } catch (MissingSchemaException _) {
        // A nearer id may exist.
      }
    }
    return true;
  }

  private void addSchema(
      String name, JsonNode schema, Set<String> names, List<RegisteredSchema> schemas)
      throws IOException {
    for (JsonNode reference : schema.path("references")) {
      String referenceName = reference.path("name").asString("");
      if (!names.add(referenceName)) {
        continue;
      }
      if (names.size() > MAX_REFERENCE_COUNT) {
        throw new IllegalArgumentException(
            "it has more than " + MAX_REFERENCE_COUNT + " references");
      }
      String subject =
          URLEncoder.encode(reference.path("subject").asString(""), StandardCharsets.UTF_8)
              .replace("+", "%20");
      // A soft-deleted version stays readable for the records that need it.
      String path =
          "subjects/"
              + subject
              + "/versions/"
              + reference.path("version").asInt(0)
              + "?deleted=true";
      addSchema(referenceName, fetchSchema(url.resolve(path)), names, schemas);
    }
    schemas.add(
        new RegisteredSchema(
            name, schema.path("schemaType").asString(""), schema.path("schema").asString()));
  }

  private JsonNode fetchSchema(URI location) throws IOException {
    HttpResponse<byte[]> response = sendRequest(location);
    JsonNode body;
    try {
      body = JsonMapper.shared().readTree(response.body());
    } catch (JacksonException e) {
      body = MissingNode.getInstance();
    }
    // These codes name a missing subject, version or schema. A wrong URL has the code 404, or none.
    if (response.statusCode() == 404
        && Set.of(40401, 40402, 40403).contains(body.path("error_code").asInt(0))) {
      throw new MissingSchemaException("the schema registry has no " + location);
    }
    if (response.statusCode() != 200 || !body.path("schema").isString()) {
      throw new IOException(
          "the schema registry answered %s with status %d and no schema"
              .formatted(location, response.statusCode()));
    }
    return body;
  }

  private HttpResponse<byte[]> sendRequest(URI location) throws IOException {
    HttpRequest.Builder request = HttpRequest.newBuilder(location);
    requestPermits.acquireUninterruptibly();
    CompletableFuture<HttpResponse<byte[]>> response = new CompletableFuture<>();
    try {
      if (authorization != null) {
        request.header("Authorization", authorization);
      }
      response =
          http.sendAsync(
              request.build(),
              BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES));
      // A request's own timeout ends with the headers.
      return response.copy().orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (RuntimeException e) {
      response.cancel(true);
      // The client's messages quote headers and responses. Those of TLS name the certificate's
      // fault.
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException(
          "the schema registry did not answer %s: %s"
              .formatted(
                  location, cause instanceof SSLException ? cause : cause.getClass().getName()));
    } finally {
      requestPermits.release();
    }
  }
}
