package io.freshpipe.server.kafka;

import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * The APIs and versions of the listener.
 *
 * <p>It advertises more than it serves, because librdkafka infers features from the list: format 2
 * record batches from Fetch 4, zstd from Fetch 10, other codecs from Produce 0, and SASL from
 * SaslHandshake 0. A producer then uses only served versions.
 */
final class SupportedApis {
  private record VersionRange(ApiKeys api, int minAdvertised, int minServed, int max) {}

  private static final int NEVER_SERVED = Integer.MAX_VALUE;
  private static final List<VersionRange> RANGES =
      List.of(
          new VersionRange(ApiKeys.PRODUCE, 0, 3, 8),
          new VersionRange(ApiKeys.FETCH, 4, NEVER_SERVED, 10),
          new VersionRange(ApiKeys.METADATA, 0, 0, 8),
          new VersionRange(ApiKeys.FIND_COORDINATOR, 0, 0, 2),
          new VersionRange(ApiKeys.SASL_HANDSHAKE, 0, 1, 1),
          new VersionRange(ApiKeys.API_VERSIONS, 0, 0, 4),
          new VersionRange(ApiKeys.INIT_PRODUCER_ID, 0, 0, 1),
          new VersionRange(ApiKeys.SASL_AUTHENTICATE, 0, 0, 1));

  private SupportedApis() {}

  static boolean isServed(ApiKeys api, int version) {
    for (VersionRange range : RANGES) {
      if (range.api() == api) {
        return version >= range.minServed() && version <= range.max();
      }
    }
    return false;
  }

  static void checkServed(ApiKeys api, int version) {
    if (!isServed(api, version)) {
      throw new ProtocolViolationException(
          api.name
              + " version "
              + version
              + " is not supported; freshpipe serves only producers for Kafka 0.11 or later");
    }
  }

  static ApiVersionsResponseData describeVersions(int requestVersion) {
    Errors error =
        isServed(ApiKeys.API_VERSIONS, requestVersion) ? Errors.NONE : Errors.UNSUPPORTED_VERSION;
    ApiVersionsResponseData response = new ApiVersionsResponseData().setErrorCode(error.code());
    for (VersionRange range : RANGES) {
      response
          .apiKeys()
          .add(
              new ApiVersionsResponseData.ApiVersion()
                  .setApiKey(range.api().id)
                  .setMinVersion((short) range.minAdvertised())
                  .setMaxVersion((short) range.max()));
    }
    return response;
  }
}
