/**
 * What nodes report to the controller, and the status that it derives.
 *
 * <p>May use what its layer may use, and {@code cluster} and {@code topic}.
 */
package io.freshpipe.core.metadata.report;
