/**
 * The processor stage: turns committed records into row updates.
 *
 * <p>May use what its layer may use, and {@code index}.
 */
package io.freshpipe.core.serving.processor;
