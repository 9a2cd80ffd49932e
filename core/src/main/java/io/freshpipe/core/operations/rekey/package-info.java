/**
 * The ranges and states of the copy of history to a new key. The client copies the events.
 *
 * <p>May use only what its layer may use.
 */
package io.freshpipe.core.operations.rekey;
