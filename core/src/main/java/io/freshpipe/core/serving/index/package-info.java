/**
 * The index stage: applies updates to rows, and evaluates a read.
 *
 * <p>May use only what its layer may use.
 */
package io.freshpipe.core.serving.index;
