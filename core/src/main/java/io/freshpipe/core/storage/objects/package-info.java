/**
 * The object store's keys and manifests, and the collection of unused objects.
 *
 * <p>May use only what its layer may use.
 */
package io.freshpipe.core.storage.objects;
