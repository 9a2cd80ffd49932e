/**
 * The state of a split of the partitions, which decides the keys that each partition stores.
 *
 * <p>May use no other package of core.
 */
package io.freshpipe.core.base.split;
