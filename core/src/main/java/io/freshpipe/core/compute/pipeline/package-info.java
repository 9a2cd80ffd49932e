/**
 * Compiles a pipeline file into the next catalog.
 *
 * <p>May use what its layer may use, and {@code expression}.
 */
package io.freshpipe.core.compute.pipeline;
