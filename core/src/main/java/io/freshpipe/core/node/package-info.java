/**
 * Connects all layers into a node and its shards, and dispatches requests and ticks.
 *
 * <p>May use the layers {@code base}, {@code consensus}, {@code compute}, {@code storage}, {@code
 * metadata}, {@code log}, {@code serving}, {@code operations} and {@code controller}.
 */
package io.freshpipe.core.node;
