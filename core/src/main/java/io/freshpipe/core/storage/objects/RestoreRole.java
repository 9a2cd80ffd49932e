package io.freshpipe.core.storage.objects;

/** Whether a restored cluster takes the place of the cluster that made its backup. */
public enum RestoreRole {
  /** Its erasures and pipeline changes apply only to restores of its own backups. */
  REHEARSAL,
  /** They also apply to later restores of its source's backups. */
  REPLACEMENT
}
