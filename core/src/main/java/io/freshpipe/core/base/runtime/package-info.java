/**
 * A node's interfaces to clocks, disks, the network and threads; the heap budget; feature levels
 * and the encoding of stored records.
 *
 * <p>May use no other package of core.
 */
package io.freshpipe.core.base.runtime;
