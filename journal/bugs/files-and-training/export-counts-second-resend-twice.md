# The import of an export counted a second changed resend twice

**Found by** an independent tester (a model).

**Symptom.** One id was sent three times with new times: with a card, with that card and a merchant, and with another card and that merchant. After an export and its import, the merchant counted it twice.

**Cause.** The [export](export-counts-changed-resend-twice.md) gave the second attempt the first's time, and the third the second's original time.

**Fix.** All attempts that are linked, directly or not, get one time. The tester's checker then found no difference in 400 random histories of up to 3 attempts, nor in 1,500 of up to 5.

**Test.** `TrainingSetIntegrationTest.exportedResendOfAResendHasTheFirstTime`.
