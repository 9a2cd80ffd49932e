/**
 * Rows and their aggregates: projects records into updates, folds them, and evaluates windows.
 *
 * <p>May use what its layer may use, and {@code expression}.
 */
package io.freshpipe.core.compute.feature;
