apiVersion: v2
name: freshpipe
description: Per-key decision context with a proven staleness bound. See docs/kubernetes.md.
version: 0.5.0
appVersion: 0.5.0
# The StatefulSet's ordinals start at 1.
kubeVersion: ">=1.27.0-0"
