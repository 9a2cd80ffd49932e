/**
 * Multi-group Raft, its shared WAL, and the choice of leaders.
 *
 * <p>May use only what its layer may use.
 */
package io.freshpipe.core.consensus.raft;
