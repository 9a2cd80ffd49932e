/**
 * The stages after the log: builds rows, keeps them current, and evaluates reads and scans.
 *
 * <p>May use the layers {@code base}, {@code consensus}, {@code compute}, {@code storage}, {@code
 * metadata} and {@code log}.
 */
package io.freshpipe.core.serving;
