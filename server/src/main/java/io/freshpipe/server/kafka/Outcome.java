package io.freshpipe.server.kafka;

import java.util.List;
import org.apache.kafka.common.protocol.ApiMessage;

/** The responses to a connection's oldest requests, in order. */
record Outcome(List<? extends ApiMessage> responses, boolean closesConnection) {}
