/**
 * What an erasure does to one record.
 *
 * <p>May use no other package of core.
 */
package io.freshpipe.core.base.erasure;
