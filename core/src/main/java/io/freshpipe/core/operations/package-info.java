/**
 * Work on stored data that an operator starts. The controller schedules what needs an order.
 *
 * <p>May use the layers {@code base}, {@code consensus}, {@code compute}, {@code storage}, {@code
 * metadata} and {@code log}.
 */
package io.freshpipe.core.operations;
