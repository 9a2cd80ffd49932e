/**
 * Lists invalid Kafka records.
 *
 * <p>May use only what its layer may use.
 */
package io.freshpipe.core.operations.rejected;
