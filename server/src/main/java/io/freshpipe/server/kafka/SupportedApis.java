package io.freshpipe.server.kafka;

import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * The APIs and versions of the listener.
 *
 * <p>librdkafka infers features from the list: format 2 record batches from Fetch 4, zstd from
 * Fetch 10, and other codecs from Produce 0. Produce 13 is left out, since it needs topic ids.
 */
final class SupportedApis {
  private record VersionRange(ApiKeys api, int minAdvertised, int minServed, int max) {}

  private static final List<VersionRange> RANGES =
      List.of(
          new VersionRange(ApiKeys.PRODUCE, 0, 3, 12),
          new VersionRange(ApiKeys.FETCH, 4, 4, 10),
          new VersionRange(ApiKeys.METADATA, 0, 0, 13),
          new VersionRange(ApiKeys.FIND_COORDINATOR, 0, 0, 6),
          new VersionRange(ApiKeys.SASL_HANDSHAKE, 0, 0, 1),
          new VersionRange(ApiKeys.API_VERSIONS, 0, 0, 4),
          new VersionRange(ApiKeys.INIT_PRODUCER_ID, 0, 0, 5),
          new VersionRange(ApiKeys.SASL_AUTHENTICATE, 0, 0, 2));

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
              + " is not supported; freshpipe serves only producers, with "
              + RANGES.stream()
                  .map(range -> range.api().name + " " + range.minServed() + "-" + range.max())
                  .toList());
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
