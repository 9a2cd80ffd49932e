/**
 * The committed positions in Kafka topics.
 *
 * <p>May use only what its layer may use.
 */
package io.freshpipe.core.metadata.topic;
