package io.freshpipe.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenStoreTest {
  private static final TokenFile TOKENS =
      TokenFile.EMPTY
          .withToken("app", List.of(Role.WRITE), "first-secret")
          .withToken("ops", List.of(Role.ADMIN), "second-secret");

  @TempDir Path directory;
  @AutoClose private DataDirectory dataDirectory;
  private DiskFileStore files;

  @BeforeEach
  void openDataDirectory() throws IOException {
    dataDirectory = DataDirectory.openDirectory(directory.resolve("data"), "test", 1);
    files = new DiskFileStore(dataDirectory, 0);
  }

  @Test
  void revocationSurvivesAnOlderFileAndARestart() throws IOException {
    Path file = Files.writeString(directory.resolve("tokens.yaml"), TOKENS.formatYaml());
    TokenStore store = new TokenStore(file, files);
    for (TokenFile contents : List.of(TOKENS.withRevokedNode(4), TOKENS)) {
      Files.writeString(file, contents.formatYaml());
      store.reloadTokens();
    }

    assertThat(List.of(store, new TokenStore(file, files)))
        .allMatch(each -> each.isNodeRevoked(4) && !each.isNodeRevoked(3));
  }

  @Test
  void readsFormatVersion1AndFollowsRevokedNodes(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("version-1.yaml");
    Files.writeString(file, "format_version: 1\ntokens: []\n");
    TokenStore store = new TokenStore(file, files);
    assertThat(store.isNodeRevoked(4)).isFalse();
    Files.writeString(file, TokenFile.readFile(file).withRevokedNode(4).formatYaml());
    store.reloadTokens();
    assertThat(store.isNodeRevoked(4)).isTrue();
    assertThat(store.isNodeRevoked(3)).isFalse();
    assertThat(store.hasReloadFailed()).isFalse();

    Files.writeString(file, "");
    store.reloadTokens();
    assertThat(store.isNodeRevoked(4)).isTrue();
    assertThat(store.hasReloadFailed()).isTrue();
  }

  @Test
  void grantsRolesFromHashesAndFollowsOnlyAValidFile() throws IOException {
    Path file = Files.writeString(directory.resolve("tokens.yaml"), TOKENS.formatYaml());
    assertThat(file).content().doesNotContain("secret");
    TokenStore store = new TokenStore(file, files);
    assertThat(store.findRefusal("first-secret", Role.WRITE)).isNull();
    assertThat(store.findRefusal("first-secret", Role.READ)).contains("lacks the role 'read'");
    assertThat(store.findRefusal("second-secret", Role.READ)).isNull();
    assertThat(store.findPrincipal(TOKENS.tokens().getFirst().sha256())).isNull();
    assertThat(store.findPrincipal(null)).isNull();

    Files.writeString(file, "tokens: [");
    store.reloadTokens();
    assertThat(store.findPrincipal("first-secret")).isNotNull();
    Files.writeString(file, TOKENS.withoutToken("app").formatYaml());
    store.reloadTokens();
    assertThat(store.findPrincipal("first-secret")).isNull();
    assertThat(store.getVersion()).isOne();
  }

  @Test
  void invalidFileStillRemovesTokensButAddsNone() throws IOException {
    TokenFile tokens = TOKENS.withToken("old", List.of(Role.READ), "third-secret");
    Path file = Files.writeString(directory.resolve("tokens.yaml"), tokens.formatYaml());
    TokenStore store = new TokenStore(file, files);

    Files.writeString(
        file,
        TOKENS.withoutToken("app").withToken("new", List.of(Role.READ), "new-secret").formatYaml()
            + "# sha256: %s\nmisspelled: true\n".formatted(tokens.tokens().getLast().sha256()));
    store.reloadTokens();

    assertThat(store.hasReloadFailed()).isTrue();
    assertThat(store.findPrincipal("second-secret")).isNotNull();
    assertThat(List.of("first-secret", "third-secret", "new-secret"))
        .allMatch(token -> store.findPrincipal(token) == null);
    assertThat(store.getVersion()).isOne();

    Files.writeString(file, tokens.formatYaml());
    store.reloadTokens();
    assertThat(store.findPrincipal("first-secret")).isNotNull();
  }

  @Test
  void anErrorDoesNotQuoteTheFile() throws IOException {
    Path file = Files.writeString(directory.resolve("admin.token"), "fp_secret");
    assertThatThrownBy(() -> new TokenStore(file, files))
        .hasMessageContaining("is not a valid tokens file")
        .hasMessageNotContaining("fp_secret");
  }
}
