# An invalid tokens file kept a removed token

**Found by** a review of the manual.

**Symptom.** An operator removes a token by hand, and makes a mistake elsewhere in `tokens.yaml`. The token stays valid.

**Cause.** `TokenStore` ignored an invalid file as a whole.

**Fix.** An invalid file removes the tokens whose hashes it has only in comments or not at all, provided that it has one of the others.

**Rejected.** Refusing all tokens: one typing error or a full disk during the copy would stop every scorer. An unreadable file, or one with no known hash, says nothing about any token, so the node keeps them and raises `freshpipe_tokens_reload_failed`.

**Test.** `TokenStoreTest.invalidFileStillRemovesTokensButAddsNone`.
