package io.freshpipe.server.security;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates against a tokens file, and follows its changes. */
public final class TokenStore implements Authenticator {
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenStore.class);

  private final Path file;
  private final RevokedNodes revokedNodes;
  private final AtomicInteger version = new AtomicInteger();
  private volatile List<Grant> grants;
  private volatile TokenFile contents;
  private volatile @Nullable String lastFailure;

  @SuppressWarnings("ArrayRecordComponent") // The hash is compared only by findHolder.
  private record Grant(byte[] hash, Principal principal) {}

  /** {@code files} keeps the revocations of nodes, which no later tokens file can undo. */
  public TokenStore(Path file, FileStore files) throws IOException {
    this.file = file;
    contents = TokenFile.readFile(file);
    grants = createGrants(contents);
    revokedNodes = new RevokedNodes(files);
    revokedNodes.addNodes(contents.revokedNodeIds());
    reloadTokens();
  }

  @Override
  public @Nullable Principal findPrincipal(@Nullable String token) {
    Principal holder = findHolder(token);
    return holder == null || holder.hasExpired() ? null : holder;
  }

  @Override
  public String describeInvalidToken(@Nullable String token) {
    Principal holder = findHolder(token);
    return holder == null || !holder.hasExpired()
        ? Authenticator.super.describeInvalidToken(token)
        : "the token '" + holder.name() + "' expired at " + holder.expiryTime();
  }

  private @Nullable Principal findHolder(@Nullable String token) {
    if (token == null) {
      return null;
    }
    byte[] hash = TokenFile.hashToken(token);
    Principal match = null;
    // Every entry is compared, each in constant time.
    for (Grant grant : grants) {
      if (MessageDigest.isEqual(grant.hash(), hash)) {
        match = grant.principal();
      }
    }
    return match;
  }

  @Override
  public List<Principal> listPrincipals() {
    return grants.stream().map(Grant::principal).toList();
  }

  @Override
  public int getVersion() {
    return version.get();
  }

  @Override
  public boolean hasReloadFailed() {
    return lastFailure != null;
  }

  public boolean isNodeRevoked(int nodeId) {
    return revokedNodes.containsNode(nodeId);
  }

  /**
   * Reads the file again. An invalid file adds no token, and leaves those in force that it has not
   * removed. One thread calls this.
   */
  public void reloadTokens() {
    try {
      byte[] bytes = TokenFile.readBytes(file);
      try {
        applyContents(TokenFile.parseBytes(file, bytes));
      } catch (ConfigException exception) {
        applyContents(contents.withoutTokensRemovedFrom(bytes));
        throw exception;
      }
      revokedNodes.storeNodes();
      lastFailure = null;
    } catch (IOException | ConfigException exception) {
      if (!exception.toString().equals(lastFailure)) {
        lastFailure = exception.toString();
        LOGGER.warn(
            "Reloading the tokens failed; {} earlier ones stay in force: {}",
            grants.size(),
            lastFailure);
      }
    }
  }

  private void applyContents(TokenFile current) throws IOException {
    revokedNodes.addNodes(current.revokedNodeIds());
    if (!current.equals(contents)) {
      contents = current;
      grants = createGrants(current);
      version.incrementAndGet();
      LOGGER.info(
          "Loaded {} tokens and the revoked nodes {} from {}",
          grants.size(),
          current.revokedNodeIds(),
          file);
    }
  }

  private static List<Grant> createGrants(TokenFile tokenFile) {
    return tokenFile.tokens().stream()
        .map(entry -> new Grant(HexFormat.of().parseHex(entry.sha256()), entry.createPrincipal()))
        .toList();
  }
}
