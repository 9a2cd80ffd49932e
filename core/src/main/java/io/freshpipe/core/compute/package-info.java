/**
 * Turns a pipeline file into programs, and records into features.
 *
 * <p>May use the layer {@code base}.
 */
package io.freshpipe.core.compute;
