package io.freshpipe.core.compute.pipeline;

import io.freshpipe.protocol.catalog.Catalog;
import java.util.List;

/**
 * The outcome of applying a pipeline file.
 *
 * @param viewIds the id of every view version that the file names, new or not
 * @param changes one line for each change; empty if the file changes nothing
 */
public record ApplyResult(Catalog catalog, List<Integer> viewIds, List<String> changes) {}
