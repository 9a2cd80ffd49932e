package io.freshpipe.server.config;

import io.freshpipe.core.compute.pipeline.DurationParser;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * The keys {@code object_store} and {@code local_history}.
 *
 * @param url an {@code s3} or {@code file} URL
 * @param endpoint null for Amazon S3 and for a directory
 * @param credentialsFile null for a directory, and for the AWS SDK's default credential chain
 */
public record ObjectStoreConfig(
    URI url,
    @Nullable URI endpoint,
    String region,
    @Nullable Path credentialsFile,
    long localHistoryMillis) {
  private static final String DEFAULT_LOCAL_HISTORY = "2d";
  private static final List<String> KEYS =
      List.of("url", "endpoint", "region", "credentials_file", "default_credentials");
  private static final List<String> CREDENTIAL_KEYS = List.of("access_key_id", "secret_access_key");

  static @Nullable ObjectStoreConfig parseConfig(ConfigSection parent, Path file) {
    if (!parent.hasKey("object_store")) {
      if (parent.hasKey("local_history")) {
        throw new ConfigException(
            "local_history requires object_store; without one, all history stays local");
      }
      return null;
    }
    long localHistoryMillis;
    try {
      localHistoryMillis =
          DurationParser.parseMillis(parent.getString("local_history", DEFAULT_LOCAL_HISTORY));
    } catch (IllegalArgumentException exception) {
      throw new ConfigException("local_history: " + exception.getMessage());
    }
    ConfigSection section = parent.getSection("object_store", KEYS);
    URI url =
        parseUrl(
            section,
            "url",
            "s3://[a-z0-9][a-z0-9.-]{2,62}(/[\\w.-]+)*/?|file:///[^?#]+",
            "s3://BUCKET/PREFIX or file:///DIRECTORY");
    if (url.getScheme().equals("file")) {
      parent.getSection("object_store", List.of("url"));
      return new ObjectStoreConfig(url, null, "", null, localHistoryMillis);
    }
    if (section.hasKey("credentials_file") == section.getFlag("default_credentials")) {
      throw new ConfigException(
          "object_store requires either credentials_file or default_credentials: true");
    }
    return new ObjectStoreConfig(
        url,
        section.hasKey("endpoint")
            ? parseUrl(
                section, "endpoint", "https?://[^/@?#]+/?", "an http or https URL with no path")
            : null,
        section.getString("region"),
        section.hasKey("credentials_file")
            ? file.resolveSibling(section.getString("credentials_file"))
            : null,
        localHistoryMillis);
  }

  /** Reads a credentials file. An error quotes none of its contents. */
  public static AwsBasicCredentials readCredentials(Path file) {
    String expectation =
        "object_store.credentials_file "
            + file
            + " must be a YAML file with the strings "
            + CREDENTIAL_KEYS;
    try {
      JsonNode keys = YAMLMapper.shared().readTree(Files.readAllBytes(file));
      if (!CREDENTIAL_KEYS.stream()
          .allMatch(key -> keys.path(key).isString() && !keys.path(key).asString().isBlank())) {
        throw new ConfigException(expectation);
      }
      return AwsBasicCredentials.create(
          keys.path("access_key_id").asString(), keys.path("secret_access_key").asString());
    } catch (JacksonException _) {
      throw new ConfigException(expectation);
    } catch (IOException exception) {
      throw new ConfigException(expectation + ": " + exception);
    }
  }

  private static URI parseUrl(
      ConfigSection section, String key, String pattern, String expectation) {
    String text = section.getString(key);
    try {
      if (text.length() <= 512 && text.matches(pattern)) {
        return new URI(text);
      }
      throw section.createValueError(key, expectation);
    } catch (URISyntaxException exception) {
      throw section.createValueError(key, expectation + " (" + exception.getReason() + ")");
    }
  }
}
