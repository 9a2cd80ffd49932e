# `latest` was ambiguous after a restore by 0.3.0

**Found by** an independent tester (a model), before the release. Release 0.3.0 had restored `latest` of a lost cluster. When the successor was lost too, `latest` was refused, since the store had two clusters.

**Cause.** A successor's first history id is a hash of the encoded state that it restored. The encoding has new components, so the hash of 0.3.0 no longer matched.

**Fix.** `LegacyStateId` also computes that release's hash, from the metadata's stored bytes. Comparing only the metadata versions would accept a restore that lacks events.

**Cost.** One more object read for each cluster that may have a successor.

**Test.** `StoreLineageTest#latestFollowsARestoreByTheThirdReleaseOnlyIfItHadAllEvents`.
