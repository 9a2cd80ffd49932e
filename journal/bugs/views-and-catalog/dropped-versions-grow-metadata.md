# Each dropped version enlarged the metadata for good

**Found by** a review. After 50,000 drops, each catalog change took 1.3 MB. No crash was shown.

**Cause.** A drop reserves its number with hashes of its definition, and no limit counted those.

**Fix.** From feature level 2, `VersionReservations` keeps the newest 4,096 and merges the others into one range for each view, an optional
`firstVersion`. A range accepts no definition, so a number still never changes its meaning. Forgetting old reservations would break that.
For the same reason no dropped name can be forgotten, so `apply` refuses a new name once all names take 1 MiB, which is about 30,000.

**Cost.** A definition that was dropped over 2,048 drops ago needs a new number, and so does an unused number within its view's range.

**Test.** `DroppedVersionGrowthTest`.
