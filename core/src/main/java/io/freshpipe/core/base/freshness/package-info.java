/**
 * Watermarks, and the proofs from which a staleness bound follows.
 *
 * <p>May use no other package of core.
 */
package io.freshpipe.core.base.freshness;
