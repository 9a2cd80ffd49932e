/**
 * A leader's write path: validation, admission, duplicate lookups, appends and acknowledgments.
 *
 * <p>May use what its layer may use, and {@code deduplication} and {@code state}.
 */
package io.freshpipe.core.log.write;
