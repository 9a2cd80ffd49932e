/**
 * The log stage: accepts a partition's writes, and keeps them until history has them.
 *
 * <p>May use the layers {@code base}, {@code consensus}, {@code compute}, {@code storage} and
 * {@code metadata}.
 */
package io.freshpipe.core.log;
