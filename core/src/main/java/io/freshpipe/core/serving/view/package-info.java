/**
 * The lifecycle of a feature group's rows: replays, restarts and rebuilds.
 *
 * <p>May use what its layer may use, and {@code index} and {@code processor}.
 */
package io.freshpipe.core.serving.view;
