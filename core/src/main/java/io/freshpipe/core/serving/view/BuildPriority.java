package io.freshpipe.core.serving.view;

/** Why a replica wants to start a build, in the order in which a node starts them. */
enum BuildPriority {
  /** No peer will supply the rest: a base is here, little is left, or none is offered. */
  LOCAL,
  /** No peer folds the partition, and this node is its leader. */
  LEADING,
  /** No peer folds the partition, and this node has started all of those that it leads. */
  UNCLAIMED,
  /** A peer folds or sends the partition so slowly that folding it here ends sooner. */
  TAKEOVER
}
