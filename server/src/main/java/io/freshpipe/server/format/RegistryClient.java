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
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.KafkaException;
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
  private static final Duration DEFAULT_BACKOFF = Duration.ofSeconds(1);
  private static final Duration MAX_BACKOFF = Duration.ofMinutes(1);

  /** The context of a qualified subject, such as {@code :.eu:payments-value}. */
  private static final Pattern CONTEXT_PREFIX = Pattern.compile(":\\.[^:]*+:");

  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUEST_COUNT, true);
  // The highest ids that the registry has returned.
  private final Map<String, Integer> highestIdsBySubject = new ConcurrentHashMap<>();
  private final URI url;
  private final HttpClient http;
  private final @Nullable String authorization;
  private volatile Backoff backoff = new Backoff(System.nanoTime(), "");

  /** The registry has asked for no request before {@code endNanos}. */
  private record Backoff(long endNanos, String reason) {}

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
    // A redirect to another origin is sent without the credentials.
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL);
    try {
      RegistryTls.configureClient(builder, properties);
    } catch (KafkaException | GeneralSecurityException | IllegalArgumentException e) {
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
   * An id is unique only within a context, which the registry finds by {@code subject}.
   */
  List<RegisteredSchema> fetchSchemas(String subject, int id) throws IOException {
    JsonNode schema;
    try {
      schema = fetchById(subject, id);
    } catch (MissingSchemaException e) {
      if (isOutsideSequence(subject, id)) {
        throw new InvalidIdException(e.getMessage() + ", and has assigned no id near that one");
      }
      throw e;
    }
    List<RegisteredSchema> schemas = new ArrayList<>();
    addSchema(
        "schema-" + id, schema, schema.path("subject").asString(""), new HashSet<>(), schemas);
    return schemas;
  }

  private JsonNode fetchById(String subject, int id) throws IOException {
    String path = "schemas/ids/" + id;
    JsonNode schema;
    try {
      schema = fetchSchema(url.resolve(path + "?subject=" + encodeSubject(subject)));
    } catch (MissingSchemaException _) {
      // Producers may name subjects after their records. Confluent's registry then searches the
      // default context by itself, but others filter by the subject.
      schema = fetchSchema(url.resolve(path));
    }
    highestIdsBySubject.merge(subject, id, Math::max);
    return schema;
  }

  /**
   * Each context assigns ids in ascending order from 1 or more. A registry that has returned no
   * schema for {@code subject} may be an empty or a wrong one, so only {@link #MAX_ID_GAP} applies.
   */
  private boolean isOutsideSequence(String subject, int missingId) throws IOException {
    int highestId = highestIdsBySubject.getOrDefault(subject, 0);
    int distance = missingId - highestId;
    if (missingId == 0 || distance > MAX_ID_GAP) {
      return true;
    } else if (highestId == 0 || distance <= MAX_ID_LAG) {
      return false;
    }
    // Other topics' schemas may have continued the sequence.
    for (int probeDistance : List.of(MAX_ID_LAG, 64, 1)) {
      try {
        fetchById(subject, missingId - probeDistance);
        return false;
      } catch (MissingSchemaException _) {
        // A nearer id may exist.
      }
    }
    return true;
  }

  private void addSchema(
      String name,
      JsonNode schema,
      String subject,
      Set<String> names,
      List<RegisteredSchema> schemas)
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
      String referenceSubject = qualifySubject(reference.path("subject").asString(""), subject);
      // A soft-deleted version stays readable for the records that need it.
      String path =
          "subjects/"
              + encodeSubject(referenceSubject)
              + "/versions/"
              + reference.path("version").asInt(0)
              + "?deleted=true";
      addSchema(referenceName, fetchSchema(url.resolve(path)), referenceSubject, names, schemas);
    }
    schemas.add(
        new RegisteredSchema(
            name, schema.path("schemaType").asString(""), schema.path("schema").asString()));
  }

  /** A reference that names no context is in that of {@code parentSubject}. */
  private static String qualifySubject(String subject, String parentSubject) {
    Matcher parentContext = CONTEXT_PREFIX.matcher(parentSubject);
    return !CONTEXT_PREFIX.matcher(subject).lookingAt() && parentContext.lookingAt()
        ? parentContext.group() + subject
        : subject;
  }

  private static String encodeSubject(String subject) {
    return URLEncoder.encode(subject, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** The header has a number of seconds, or a date. */
  private static Duration parseRetryAfter(String header) {
    try {
      return header.matches("\\d{1,18}")
          ? Duration.ofSeconds(Long.parseLong(header))
          : Duration.between(
              Instant.now(), DateTimeFormatter.RFC_1123_DATE_TIME.parse(header, Instant::from));
    } catch (DateTimeParseException _) {
      return DEFAULT_BACKOFF;
    }
  }

  private JsonNode fetchSchema(URI location) throws IOException {
    HttpResponse<byte[]> response = sendRequest(location);
    Optional<String> retryAfter = response.headers().firstValue("Retry-After");
    if (response.statusCode() == 429 || (response.statusCode() == 503 && retryAfter.isPresent())) {
      long delaySeconds =
          Math.clamp(
              parseRetryAfter(retryAfter.orElse("")).toSeconds(),
              DEFAULT_BACKOFF.toSeconds(),
              MAX_BACKOFF.toSeconds());
      String reason =
          "the schema registry answered with status %d, and is asked again after %d s"
              .formatted(response.statusCode(), delaySeconds);
      backoff = new Backoff(System.nanoTime() + TimeUnit.SECONDS.toNanos(delaySeconds), reason);
      throw new IOException(reason);
    }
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
      if (System.nanoTime() - backoff.endNanos() < 0) {
        throw new IOException(backoff.reason());
      }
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
