/**
 * The fold behind training sets, exports and explanations; the search for a referenced event.
 *
 * <p>May use what its layer may use, and {@code index} and {@code view}.
 */
package io.freshpipe.core.serving.scan;
