package io.freshpipe.server.config;

import java.nio.file.Path;

/**
 * The files of a node that uses TLS and tokens. docs/security.md describes them.
 *
 * @param tokensFile the hashes and roles of the clients' tokens
 */
public record SecurityFiles(Path caFile, Path certificateFile, Path keyFile, Path tokensFile) {}
