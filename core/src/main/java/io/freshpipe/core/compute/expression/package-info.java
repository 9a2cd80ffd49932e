/**
 * Compiles and evaluates SQL expressions.
 *
 * <p>May use only what its layer may use.
 */
package io.freshpipe.core.compute.expression;
