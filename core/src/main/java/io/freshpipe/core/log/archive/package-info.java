/**
 * Seals and compacts a log, uploads it to the object store, and purges erased records from both.
 *
 * <p>May use what its layer may use, and {@code state}.
 */
package io.freshpipe.core.log.archive;
