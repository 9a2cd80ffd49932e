package io.freshpipe.cli.deploy;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.Credentials;
import io.freshpipe.server.security.NodeTls;
import io.freshpipe.server.security.Role;
import io.freshpipe.server.security.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The certificates and tokens in a directory of {@code init} or {@code cluster up --tls}. The root
 * has the authority and the clients' tokens; {@code node-N} has all that node N needs, and no
 * token.
 */
public final class ClusterSecrets {
  static final String CA_FILE = "ca.pem";
  static final String CERTIFICATE_FILE = "node.pem";
  static final String KEY_FILE = "node.key";
  static final String TOKENS_FILE = "tokens.yaml";

  private static final String LINKS_FILE = "ca-links.pem";
  private static final String OLD_AUTHORITIES_FILE = "ca-old.pem";
  private static final String LAST_ID_FILE = "last-node-id";
  private static final String NODE_PREFIX = "node-";
  private static final String SECRET_MODE = "rw-------";
  private static final String PUBLIC_MODE = "rw-r--r--";
  private static final int TOKEN_BYTES = 32;
  private static final int QUORUM_SIZE = 2;

  /** The JDK refuses a client's chain of over 8 certificates. */
  static final int MAX_LINK_COUNT = 7;

  private final Path root;

  public ClusterSecrets(Path root) {
    this.root = root;
  }

  /** Returns the {@code security} section of a {@code node.yaml} in a node's directory. */
  public static Map<String, String> createConfigSection() {
    return new TreeMap<>(
        Map.of(
            "ca_file",
            CA_FILE,
            "certificate_file",
            CERTIFICATE_FILE,
            "key_file",
            KEY_FILE,
            "tokens_file",
            TOKENS_FILE));
  }

  /**
   * Generates the authority, and one token for each role but {@code deploy}. It never replaces an
   * authority.
   */
  public void generateSecrets(String clusterId) throws IOException {
    if (Files.exists(getCaFile()) || Files.exists(getCaKeyFile())) {
      throw new CommandException(
          root + " already holds a certificate authority; use another directory");
    }
    CertificateAuthority.PemPair authority = CertificateAuthority.generateAuthority(clusterId);
    writeFile(getCaKeyFile(), authority.key(), SECRET_MODE);
    writeFile(getCaFile(), authority.certificate(), PUBLIC_MODE);
    writeTokens(TokenFile.EMPTY);
    for (Role role : List.of(Role.READ, Role.WRITE, Role.EXPORT, Role.ADMIN)) {
      addToken(role.getName(), List.of(role));
    }
  }

  /**
   * Writes a new key and certificate, the authority's certificate and the token hashes to a node's
   * directory.
   */
  public void issueNodeFiles(String clusterId, int nodeId, String... hosts) throws IOException {
    CertificateAuthority.PemPair pair = loadAuthority().issueCertificate(clusterId, nodeId, hosts);
    writeFile(root.resolve(LAST_ID_FILE), Math.max(nodeId, readLastNodeId()) + "\n", PUBLIC_MODE);
    Path directory = Files.createDirectories(getNodeDirectory(nodeId));
    writeFile(directory.resolve(KEY_FILE), pair.key(), SECRET_MODE);
    writeFile(directory.resolve(CA_FILE), readNodeAuthorities(), PUBLIC_MODE);
    writeFile(directory.resolve(TOKENS_FILE), readTokens().formatYaml(), SECRET_MODE);
    writeFile(
        directory.resolve(CERTIFICATE_FILE),
        pair.certificate() + readOptionalFile(LINKS_FILE),
        PUBLIC_MODE);
  }

  /** Generates the authority that issues from now on. The previous ones remain trusted. */
  void addAuthority(String clusterId) throws IOException {
    CertificateAuthority.PemPair authority = CertificateAuthority.generateAuthority(clusterId);
    writeAuthorities(authority.certificate() + Files.readString(getCaFile()));
    Files.deleteIfExists(root.resolve(LINKS_FILE));
    writeFile(getCaKeyFile(), authority.key(), SECRET_MODE);
  }

  /** Leaves only the issuing authority in {@code ca.pem}. Every node must have its certificate. */
  void removeOldAuthorities() throws IOException {
    CertificateAuthority authority = loadAuthority();
    for (int nodeId : listNodeIds()) {
      Path file = getNodeDirectory(nodeId).resolve(CERTIFICATE_FILE);
      if (!authority.isIssuerOf(NodeTls.readCertificate(file))) {
        throw new CommandException(
            file + " is from an old authority; run 'freshpipe init renew' first");
      }
    }
    Files.deleteIfExists(root.resolve(OLD_AUTHORITIES_FILE));
    writeAuthorities(authority.encodeCertificate());
  }

  /**
   * Revokes a node id, deletes its key, and replaces the authority that issued its certificates.
   * The other nodes then need {@link #issueNodeFiles}.
   */
  void revokeNode(int nodeId, int highestId) throws IOException {
    List<Integer> nodeIds = listUnrevokedIds(highestId);
    if (nodeId < 1 || nodeId > highestId) {
      throw new CommandException("no node has the id " + nodeId + "; the nodes are " + nodeIds);
    }
    if (nodeIds.contains(nodeId) && nodeIds.size() <= QUORUM_SIZE) {
      throw new CommandException(
          "revoking node %d would leave one of the nodes %s, which is no quorum; run 'freshpipe init add-node' first"
              .formatted(nodeId, nodeIds));
    }
    writeTokens(readTokens().withRevokedNode(nodeId));
    replaceAuthority();
    Files.deleteIfExists(getNodeDirectory(nodeId).resolve(KEY_FILE));
  }

  /** Counts revoked nodes and moved directories too, since their ids cannot be used again. */
  int findHighestNodeId() throws IOException {
    return Stream.concat(listNodeIds().stream(), readTokens().revokedNodeIds().stream())
        .reduce(readLastNodeId(), Math::max);
  }

  /** Returns the ids up to {@code highestId} that are not revoked, with or without a directory. */
  List<Integer> listUnrevokedIds(int highestId) throws IOException {
    List<Integer> revokedIds = readTokens().revokedNodeIds();
    return IntStream.rangeClosed(1, highestId)
        .filter(id -> !revokedIds.contains(id))
        .boxed()
        .toList();
  }

  /** Returns the file that keeps the added nodes' endpoints if their directories are moved. */
  Path getEndpointsFile() {
    return root.resolve("endpoints.yaml");
  }

  void writeEndpoints(String yamlText) throws IOException {
    writeFile(getEndpointsFile(), yamlText, PUBLIC_MODE);
  }

  Path getRoot() {
    return root;
  }

  /** Writes a file of the root that only its owner can read, and returns it. */
  Path writeSecretFile(String name, String text) throws IOException {
    writeFile(root.resolve(name), text, SECRET_MODE);
    return root.resolve(name);
  }

  public boolean hasNodeFiles(int nodeId) {
    return Files.exists(getNodeDirectory(nodeId).resolve(CERTIFICATE_FILE));
  }

  /** Generates a token, and returns the file that holds it. */
  public Path addToken(String name, List<Role> roles) throws IOException {
    return addToken(name, roles, UnaryOperator.identity());
  }

  /** Like the other overload, with the limits that {@code limiter} sets. */
  public Path addToken(String name, List<Role> roles, UnaryOperator<TokenFile.Entry> limiter)
      throws IOException {
    byte[] randomBytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(randomBytes);
    String token = "fp_" + Base64.getUrlEncoder().withoutPadding().encodeToString(randomBytes);
    TokenFile tokens =
        readTokens().withToken(limiter.apply(TokenFile.Entry.create(name, roles, token)));
    writeFile(getTokenFile(name), token + "\n", SECRET_MODE);
    writeTokens(tokens);
    return getTokenFile(name);
  }

  public void removeToken(String name) throws IOException {
    writeTokens(readTokens().withoutToken(name));
    Files.deleteIfExists(getTokenFile(name));
  }

  public Credentials readCredentials(String tokenName) throws IOException {
    return Credentials.NONE
        .withCaFile(getCaFile())
        .withToken(Files.readString(getTokenFile(tokenName)).strip());
  }

  public Path getCaFile() {
    return root.resolve(CA_FILE);
  }

  public Path getTokenFile(String name) {
    return root.resolve(name + ".token");
  }

  /** Returns the shell command that gives client commands the admin token. It holds no secret. */
  public String formatExportCommand() {
    return "export FRESHPIPE_CA_FILE=%s FRESHPIPE_TOKEN=\"$(cat %s)\""
        .formatted(quotePath(getCaFile()), quotePath(getTokenFile(Role.ADMIN.getName())));
  }

  Path getNodeDirectory(int nodeId) {
    return root.resolve(NODE_PREFIX + nodeId);
  }

  /** Returns the ids of the nodes that are not revoked, in ascending order. */
  List<Integer> listNodeIds() throws IOException {
    List<Integer> revokedIds =
        Files.exists(root.resolve(TOKENS_FILE)) ? readTokens().revokedNodeIds() : List.of();
    try (Stream<Path> entries = Files.list(root)) {
      return entries
          .map(entry -> String.valueOf(entry.getFileName()))
          .filter(name -> name.matches(NODE_PREFIX + "[1-9]\\d{0,6}"))
          .map(name -> Integer.valueOf(name.substring(NODE_PREFIX.length())))
          .filter(nodeId -> !revokedIds.contains(nodeId))
          .sorted()
          .toList();
    }
  }

  private Path getCaKeyFile() {
    return root.resolve("ca.key");
  }

  private TokenFile readTokens() throws IOException {
    return TokenFile.readFile(root.resolve(TOKENS_FILE));
  }

  private CertificateAuthority loadAuthority() throws IOException {
    return new CertificateAuthority(getCaFile(), getCaKeyFile());
  }

  /** Returns the highest id that has had a certificate, or 0 if that is not recorded. */
  private int readLastNodeId() throws IOException {
    Path file = root.resolve(LAST_ID_FILE);
    String text = Files.exists(file) ? Files.readString(file).strip() : "0";
    if (!text.matches("\\d{1,7}")) {
      throw new CommandException(file + " contains '" + text + "'; expected the highest node id");
    }
    return Integer.parseInt(text);
  }

  /**
   * Leaves only a new authority in the clients' {@code ca.pem}. The files can be copied in any
   * order: holders of an old one follow the links, and nodes still trust the old authorities.
   */
  private void replaceAuthority() throws IOException {
    CertificateAuthority.Successor successor = loadAuthority().generateSuccessor();
    String links = successor.linkCertificate() + readOptionalFile(LINKS_FILE);
    writeFile(
        root.resolve(OLD_AUTHORITIES_FILE),
        readNodeAuthorities().replaceAll("(?m)^#.*\\R", ""),
        PUBLIC_MODE);
    writeFile(
        root.resolve(LINKS_FILE),
        Stream.of(links.split("(?=-----BEGIN )"))
            .limit(MAX_LINK_COUNT)
            .collect(Collectors.joining()),
        PUBLIC_MODE);
    writeFile(getCaKeyFile(), successor.authority().key(), SECRET_MODE);
    writeAuthorities(successor.authority().certificate());
  }

  private void writeAuthorities(String pemText) throws IOException {
    writeFile(getCaFile(), pemText, PUBLIC_MODE);
    for (int nodeId : listNodeIds()) {
      writeFile(getNodeDirectory(nodeId).resolve(CA_FILE), readNodeAuthorities(), PUBLIC_MODE);
    }
  }

  /** Nodes can trust a revoked node's authority, since they refuse that node by its id. */
  private String readNodeAuthorities() throws IOException {
    return Files.readString(getCaFile()) + readOptionalFile(OLD_AUTHORITIES_FILE);
  }

  private String readOptionalFile(String name) throws IOException {
    return Files.exists(root.resolve(name)) ? Files.readString(root.resolve(name)) : "";
  }

  private void writeTokens(TokenFile tokens) throws IOException {
    writeSharedFile(TOKENS_FILE, tokens.formatYaml(), SECRET_MODE);
  }

  /** Writes a file to the root, and to the directory of each node that is not revoked. */
  private void writeSharedFile(String name, String text, String mode) throws IOException {
    writeFile(root.resolve(name), text, mode);
    for (int nodeId : listNodeIds()) {
      writeFile(getNodeDirectory(nodeId).resolve(name), text, mode);
    }
  }

  private static String quotePath(Path path) {
    return "'" + path.toAbsolutePath().toString().replace("'", "'\\''") + "'";
  }

  /** Replaces a file atomically. It has {@code mode} before it has any contents. */
  private static void writeFile(Path file, String text, String mode) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            file.toAbsolutePath().getParent(),
            ".init",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
    Files.writeString(temporaryFile, text, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
