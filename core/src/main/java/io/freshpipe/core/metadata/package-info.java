/**
 * The model of the cluster: values that the controller commits or receives, and that other layers
 * read.
 *
 * <p>May use the layers {@code base}, {@code consensus} and {@code storage}.
 */
package io.freshpipe.core.metadata;
