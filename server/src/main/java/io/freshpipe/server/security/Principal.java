package io.freshpipe.server.security;

import io.freshpipe.core.compute.pipeline.NamePatterns;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The holder of a token. Its name is not secret.
 *
 * @param names the streams, tables and views to which its roles apply
 * @param expiryTime null if the token does not expire
 * @param rate null if its requests have no limit
 */
public record Principal(
    String name,
    Set<Role> roles,
    NamePatterns names,
    @Nullable Instant expiryTime,
    @Nullable RequestRate rate) {
  /** Any client of a loopback node that has no tokens. */
  public static final Principal LOCAL = new Principal("local", Set.of(Role.ADMIN));

  /** Another node, which forwards requests that it has authorized itself. */
  public static final Principal NODE =
      new Principal("node", Set.of(Role.READ, Role.WRITE, Role.EXPORT));

  /** The sender of a request that needs no token. */
  public static final Principal ANONYMOUS = new Principal("anonymous", Set.of());

  private static final int MAX_QUOTED_NAME_LENGTH = 100;

  public Principal(String name, Set<Role> roles) {
    this(name, roles, NamePatterns.ALL, null, null);
  }

  /** Returns why this principal may not act in {@code role}, or null if it may. */
  public @Nullable String findRefusal(Role role) {
    return roles.contains(role) || roles.contains(Role.ADMIN)
        ? null
        : "the token '" + name + "' lacks the role '" + role.getName() + "'";
  }

  /** Returns why this principal may not use a stream, table or view, or null if it may. */
  public @Nullable String findNameRefusal(String usedName) {
    return names.containsName(usedName)
        ? null
        : describeNameLimit(
            "'" + usedName.substring(0, Math.min(usedName.length(), MAX_QUOTED_NAME_LENGTH)) + "'");
  }

  /** Returns why this principal may not make the lookups of a write to {@code stream}, or null. */
  public @Nullable String findLookupRefusal(StreamSchema stream) {
    String refusal = findReadRefusal(stream.listReadNames());
    return refusal == null
        ? null
        : "stream '" + stream.name() + "' has lookups or a reference, but  " + refusal;
  }

  /** Returns why this principal may not read one of some views and tables, or null. */
  public @Nullable String findReadRefusal(List<String> viewNames) {
    return viewNames.stream()
        .flatMap(view -> Stream.of(findRefusal(Role.READ), findNameRefusal(view)))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Like {@link #findNameRefusal}, for a use of {@code view} that shows its streams' events. */
  public @Nullable String findHistoryRefusal(ViewDefinition view, Catalog catalog) {
    String excludedName = names.findExcludedName(view, catalog);
    return excludedName == null ? null : findNameRefusal(excludedName);
  }

  public String describeNameLimit(String subject) {
    return "the token '%s' is limited to the names %s, so it cannot use %s"
        .formatted(name, names.getPatterns(), subject);
  }

  /** Uses this node's wall clock, since a node authenticates before it has the cluster's time. */
  public boolean hasExpired() {
    return expiryTime != null && !Instant.now().isBefore(expiryTime);
  }

  /** Counts a request and returns 0, or returns the nanoseconds until the rate allows one. */
  public long admitRequest() {
    return rate == null ? 0 : rate.admitRequest(System.nanoTime());
  }

  /** Explains a result of {@link #admitRequest} above 0. */
  public String describeRateLimit() {
    return "the token '%s' is at its limit of %d requests a second on this node"
        .formatted(name, rate == null ? 0 : rate.getMaxPerSecond());
  }
}
