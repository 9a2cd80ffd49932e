package io.freshpipe.core.base.runtime;

/** A callback on which commits wait. An event loop that is behind runs it before other work. */
public interface ReplicationCallback extends Runnable {}
