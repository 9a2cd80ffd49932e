package io.freshpipe.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Ends a request with an HTTP error status and a JSON body that holds the message. */
final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int statusCode;

  ApiException(HttpResponseStatus status, String message) {
    super(message, null, false, false);
    this.statusCode = status.code();
  }

  static ApiException badRequest(String message) {
    return new ApiException(HttpResponseStatus.BAD_REQUEST, message);
  }

  static ApiException notFound(String message) {
    return new ApiException(HttpResponseStatus.NOT_FOUND, message);
  }

  static ApiException unavailable(String message) {
    return new ApiException(HttpResponseStatus.SERVICE_UNAVAILABLE, message);
  }

  ApiResponse toResponse() {
    return ApiResponse.createError(
        HttpResponseStatus.valueOf(statusCode), String.valueOf(getMessage()));
  }
}
