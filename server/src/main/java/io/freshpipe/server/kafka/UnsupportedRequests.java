package io.freshpipe.server.kafka;

import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** Answers consumers and transactional producers with errors that they report and do not retry. */
final class UnsupportedRequests {
  private UnsupportedRequests() {}

  /**
   * librdkafka retries every error but the authorization failure, whose message Java discards.
   * Java's consumer discards every message, so it gets a coordinator, and then reports that joining
   * a group is not supported.
   */
  static FindCoordinatorResponseData refuseCoordinator(
      FindCoordinatorRequestData request,
      int version,
      boolean isJavaClient,
      Supplier<MetadataResponseBroker> localBroker) {
    Coordinator answer = new Coordinator().setNodeId(-1).setPort(-1);
    if (request.keyType() == CoordinatorType.TRANSACTION.id()) {
      answer
          .setErrorCode(
              (isJavaClient ? Errors.INVALID_REQUEST : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED)
                  .code())
          .setErrorMessage("freshpipe does not support transactions; remove transactional.id");
    } else if (isJavaClient) {
      MetadataResponseBroker broker = localBroker.get();
      answer.setNodeId(broker.nodeId()).setHost(broker.host()).setPort(broker.port());
    } else {
      answer
          .setErrorCode(Errors.GROUP_AUTHORIZATION_FAILED.code())
          .setErrorMessage(
              "freshpipe does not support consumers; this port only accepts producers");
    }
    FindCoordinatorResponseData response = new FindCoordinatorResponseData();
    if (version < FindCoordinatorRequest.MIN_BATCHED_VERSION) {
      return response
          .setErrorCode(answer.errorCode())
          .setErrorMessage(answer.errorMessage())
          .setNodeId(answer.nodeId())
          .setHost(answer.host())
          .setPort(answer.port());
    }
    return response.setCoordinators(
        request.coordinatorKeys().stream()
            .distinct()
            .map(key -> answer.duplicate().setKey(key))
            .toList());
  }

  /** A fetch response has no room for a message. */
  static FetchResponseData refuseFetch(FetchRequestData request) {
    FetchResponseData response = new FetchResponseData();
    for (FetchRequestData.FetchTopic topic : request.topics()) {
      response
          .responses()
          .add(
              new FetchResponseData.FetchableTopicResponse()
                  .setTopic(topic.topic())
                  .setPartitions(
                      topic.partitions().stream()
                          .map(
                              partition ->
                                  FetchResponse.partitionResponse(
                                      partition.partition(), Errors.UNSUPPORTED_VERSION))
                          .toList()));
    }
    return response;
  }
}
