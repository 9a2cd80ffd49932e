# Events expired during a rekey

**Found by** an independent tester (a model). **Fixed.**

A rekey was paused until its events had expired. The new key's windowless `last` had 0 of 100 values.

**Cause.** Retention keeps each key's newest values only among that key's records, and the new key had none yet.

**Fix.** A stream's horizon does not rise while a windowless feature reads one of its keys that is being rekeyed. Windows need no expired event, so other rekeys delay nothing.

A leader also refused copies that were older than twice the retention plus 30 days, which would stall such a rekey, and did stall one after the restore of an old backup, as another tester (a model) showed. Copies now have no such limit.

**Cost.** The stream grows on disk for as long as such a rekey is paused.

**Tests.** `RetentionHorizonsTest.horizonWaitsForTheRekeyOfAWindowlessFeature`; `CopyValidationTest`.
