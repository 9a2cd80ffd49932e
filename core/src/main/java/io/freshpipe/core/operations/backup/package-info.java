/**
 * Backups, restore points and restores.
 *
 * <p>May use what its layer may use, and {@code rejected} and {@code rekey}.
 */
package io.freshpipe.core.operations.backup;
