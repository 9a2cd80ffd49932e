/**
 * The control plane: replicates the metadata, runs admin commands, and plans placement, replays and
 * maintenance jobs.
 *
 * <p>May use the layers {@code base}, {@code consensus}, {@code compute}, {@code storage}, {@code
 * metadata}, {@code log} and {@code operations}.
 */
package io.freshpipe.core.controller;
