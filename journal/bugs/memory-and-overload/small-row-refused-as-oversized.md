# Small rows were refused as oversized

**Found by** an independent tester (a model).

**How it showed.** A key whose window held a sixth of the row limit was refused. Another key, once oversized by events dated 2 s ahead, was
still refused 2 hours later, with a window of 1 minute.

**Cause.** A cached row kept the expired values of a `last_n`, and the limit counted them. The sections for future-dated values and for
failures had no window in their plans, so dropping one marked the row for good.

**Fix.** A row above its limit first removes what has expired from every section. Those sections have their features' windows.

**Cost.** None is known. A permanent mark that an earlier release has stored stays until `apply --rebuild`.

**Test.** `OversizedRowTest`.
