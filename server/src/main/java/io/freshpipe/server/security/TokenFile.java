package io.freshpipe.server.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.freshpipe.core.compute.pipeline.NamePatterns;
import io.freshpipe.server.config.ConfigException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * The contents of a tokens file. A token is 256 random bits, so one unsalted SHA-256 hash protects
 * it.
 *
 * @param revokedNodeIds the nodes whose certificates are refused; absent in format version 1
 */
public record TokenFile(
    @JsonProperty("format_version") int formatVersion,
    @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
        List<Entry> tokens,
    @JsonProperty("revoked_nodes") @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> revokedNodeIds) {
  // Release 0.4.0 reads this version, so a file keeps it until a token needs the next.
  private static final int PLAIN_FORMAT_VERSION = 2;
  private static final int FORMAT_VERSION = 3;
  public static final TokenFile EMPTY = new TokenFile(PLAIN_FORMAT_VERSION, List.of(), List.of());

  private static final int MAX_TOKEN_COUNT = 1000;
  private static final long MAX_FILE_BYTES = 1 << 20;
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /**
   * One token, by its hash in hexadecimal. Each limit is null if the token has none.
   *
   * @param names see {@link NamePatterns}
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Entry(
      @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL) String name,
      @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
          List<Role> roles,
      @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL) String sha256,
      @JsonSetter(contentNulls = Nulls.FAIL) @Nullable List<String> names,
      @JsonProperty("expires_at") @Nullable Instant expiryTime,
      @JsonProperty("max_requests_per_second") @Nullable Integer maxRequestsPerSecond) {
    public Entry {
      if (!name.matches("\\w[\\w.-]{0,63}")) {
        throw new ConfigException(
            "a token's name must be 1 to 64 letters, digits, '.', '_' or '-'");
      }
      roles = List.copyOf(roles);
      if (roles.isEmpty() || !sha256.matches("\\p{XDigit}{64}")) {
        throw new ConfigException(
            "the token '" + name + "' needs a role, and a sha256 of 64 hexadecimal digits");
      }
      if (names != null && !compileNames(names).isLimited()) {
        throw new ConfigException("the token '" + name + "' has an empty list of names");
      }
      if (maxRequestsPerSecond != null && maxRequestsPerSecond < 1) {
        throw new ConfigException(
            "the token '%s' allows %d requests a second; expected at least 1"
                .formatted(name, maxRequestsPerSecond));
      }
    }

    /** Returns the entry of {@code token}, with no limit. */
    public static Entry create(String name, List<Role> roles, String token) {
      return new Entry(name, roles, HexFormat.of().formatHex(hashToken(token)), null, null, null);
    }

    public Entry withLimits(
        @Nullable List<String> newNames,
        @Nullable Instant newExpiryTime,
        @Nullable Integer newRate) {
      return new Entry(name, roles, sha256, newNames, newExpiryTime, newRate);
    }

    Principal createPrincipal() {
      return new Principal(
          name,
          EnumSet.copyOf(roles),
          names == null ? NamePatterns.ALL : compileNames(names),
          expiryTime,
          maxRequestsPerSecond == null
              ? null
              : new RequestRate(maxRequestsPerSecond, System.nanoTime()));
    }

    private boolean hasPlainFormat() {
      return !roles.contains(Role.DEPLOY) && equals(withLimits(null, null, null));
    }

    private static NamePatterns compileNames(List<String> patterns) {
      try {
        return new NamePatterns(patterns);
      } catch (IllegalArgumentException e) {
        throw new ConfigException(String.valueOf(e.getMessage()));
      }
    }
  }

  public TokenFile {
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new ConfigException(
          "format_version is " + formatVersion + "; expected 1 to " + FORMAT_VERSION);
    }
    if (tokens.size() > MAX_TOKEN_COUNT) {
      throw new ConfigException("a cluster has at most " + MAX_TOKEN_COUNT + " tokens");
    }
    tokens = List.copyOf(tokens);
    revokedNodeIds = revokedNodeIds.stream().distinct().sorted().toList();
  }

  public static TokenFile readFile(Path file) throws IOException {
    return parseBytes(file, readBytes(file));
  }

  static byte[] readBytes(Path file) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new ConfigException(file + " exceeds " + MAX_FILE_BYTES + " bytes");
    }
    return Files.readAllBytes(file);
  }

  static TokenFile parseBytes(Path file, byte[] bytes) {
    try {
      return Objects.requireNonNullElse(YAML.readValue(bytes, TokenFile.class), EMPTY);
    } catch (JacksonException exception) {
      // The parser's message quotes the file, which may be a secret that was given by mistake.
      throw new ConfigException(
          file
              + " is not a valid tokens file: "
              + (exception.getCause() instanceof ConfigException cause
                  ? cause.getMessage()
                  : "expected format_version, revoked_nodes, and tokens with name, roles, sha256 and any of names, expires_at and max_requests_per_second"));
    }
  }

  public TokenFile withToken(String name, List<Role> roles, String token) {
    return withToken(Entry.create(name, roles, token));
  }

  public TokenFile withToken(Entry entry) {
    if (hasToken(entry.name())) {
      throw new ConfigException("a token named '" + entry.name() + "' exists");
    }
    return createFile(Stream.concat(tokens.stream(), Stream.of(entry)).toList(), revokedNodeIds);
  }

  public TokenFile withoutToken(String name) {
    if (!hasToken(name)) {
      throw new ConfigException(
          "no token is named '"
              + name
              + "'; the tokens are "
              + tokens.stream().map(Entry::name).toList());
    }
    return createFile(
        tokens.stream().filter(entry -> !entry.name().equals(name)).toList(), revokedNodeIds);
  }

  /**
   * Returns this file without the tokens whose hashes an invalid edit of it has only in comments,
   * or not at all. Bytes that have none of the hashes are no edit of this file, and remove nothing.
   */
  TokenFile withoutTokensRemovedFrom(byte[] invalidBytes) {
    String text = new String(invalidBytes, StandardCharsets.UTF_8).replaceAll("#.*", "");
    List<Entry> remaining = tokens.stream().filter(entry -> text.contains(entry.sha256())).toList();
    return remaining.isEmpty() ? this : new TokenFile(formatVersion, remaining, revokedNodeIds);
  }

  public TokenFile withRevokedNode(int nodeId) {
    return createFile(tokens, Stream.concat(revokedNodeIds.stream(), Stream.of(nodeId)).toList());
  }

  public String formatYaml() {
    return YAML.writeValueAsString(this);
  }

  static byte[] hashToken(String token) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8));
    } catch (NoSuchAlgorithmException exception) {
      throw new AssertionError("every JVM has SHA-256", exception);
    }
  }

  private static TokenFile createFile(List<Entry> tokens, List<Integer> revokedNodeIds) {
    boolean isPlain = tokens.stream().allMatch(Entry::hasPlainFormat);
    return new TokenFile(isPlain ? PLAIN_FORMAT_VERSION : FORMAT_VERSION, tokens, revokedNodeIds);
  }

  private boolean hasToken(String name) {
    return tokens.stream().anyMatch(entry -> entry.name().equals(name));
  }
}
