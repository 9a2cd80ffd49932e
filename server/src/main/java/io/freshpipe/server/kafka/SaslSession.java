package io.freshpipe.server.kafka;

import io.freshpipe.server.security.Principal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One connection's SASL/PLAIN exchange. The password is a client token; the user name is ignored.
 */
final class SaslSession {
  private static final String MECHANISM = "PLAIN";

  private final KafkaAuthenticator authenticator;
  private boolean hasHandshake;
  private int handshakeVersion;
  private @Nullable String token;

  SaslSession(KafkaAuthenticator authenticator) {
    this.authenticator = authenticator;
  }

  /** Returns why the connection may not produce now, or null. A revoked token stops working. */
  @Nullable String findRefusal() {
    return authenticator.findRefusal(token);
  }

  /** Returns the producer, or throws {@link ProtocolViolationException} if it may not produce. */
  Principal requirePrincipal() {
    Principal principal = authenticator.findPrincipal(token);
    String refusal = findRefusal();
    if (principal == null || refusal != null) {
      throw new ProtocolViolationException("SASL/PLAIN authentication is required: " + refusal);
    }
    return principal;
  }

  /** After a handshake of version 0, the next frame is the PLAIN message, with no header. */
  boolean expectsRawMessage() {
    return hasHandshake && handshakeVersion == 0;
  }

  SaslHandshakeResponseData startHandshake(SaslHandshakeRequestData request, int version) {
    handshakeVersion = version;
    hasHandshake = request.mechanism().equals(MECHANISM);
    return new SaslHandshakeResponseData()
        .setMechanisms(List.of(MECHANISM))
        .setErrorCode((hasHandshake ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM).code());
  }

  SaslAuthenticateResponseData authenticateClient(SaslAuthenticateRequestData request) {
    if (!hasHandshake) {
      throw new ProtocolViolationException(
          "SaslAuthenticate must follow a SaslHandshake for PLAIN");
    }
    hasHandshake = false;
    // RFC 4616: authorization id, user name and password, separated by NUL.
    String[] parts = new String(request.authBytes(), StandardCharsets.UTF_8).split("\0", -1);
    String refusal =
        parts.length == 3
            ? authenticator.findRefusal(parts[2])
            : "the SASL/PLAIN message has " + parts.length + " parts, expected 3";
    token = refusal == null ? parts[2] : null;
    return new SaslAuthenticateResponseData()
        .setErrorCode((refusal == null ? Errors.NONE : Errors.SASL_AUTHENTICATION_FAILED).code())
        .setErrorMessage(refusal);
  }
}
