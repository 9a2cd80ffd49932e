/**
 * A replica's files and objects, and their caches.
 *
 * <p>May use the layers {@code base} and {@code compute}.
 */
package io.freshpipe.core.storage;
