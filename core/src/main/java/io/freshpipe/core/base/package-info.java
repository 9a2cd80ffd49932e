/**
 * The lowest layer: interfaces to the machine, and rules that every stage shares.
 *
 * <p>May use no other layer.
 */
package io.freshpipe.core.base;
