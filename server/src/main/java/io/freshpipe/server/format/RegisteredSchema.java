package io.freshpipe.server.format;

/**
 * A schema as a registry returns it.
 *
 * @param name that under which another schema refers to it
 * @param type such as {@code AVRO}, or empty if the registry names none
 */
record RegisteredSchema(String name, String type, String text) {}
