# Operating targets

## Problem

The [first control law](admission-control-law.md) held the *mean* of each delay within a margin of its baseline. On two-core machines
replay doubles the tails and barely moves the means, so the margins never bound, and [a fixed 82% ceiling](cpu-headroom.md) decided alone.
