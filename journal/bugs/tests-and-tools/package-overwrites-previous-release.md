# A new package overwrote the release that a rollback needs

**Found by** an independent tester (a model).

**Symptom.** Unpacking the package beside that of c74e9a4 replaced its six jars.

**Cause.** The directory is named after the version, which had been 0.1.0 in every release.

**Fix.** The version is 0.2.0, for the clients too.

**Test.** `LauncherTest#versionDiffersFromEveryArchivedRelease`.
