/**
 * Schedules background work within the slack of the freshness budget.
 *
 * <p>May use {@code runtime} and {@code freshness}.
 */
package io.freshpipe.core.base.admission;
