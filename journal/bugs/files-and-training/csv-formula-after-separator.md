# CSV output passed formulas

**Found by** an independent tester (a model).

**Symptom.** `export` wrote `shop;=SUM(1+1);` and `+A1&B1`. A spreadsheet whose separator is the semicolon runs the first, and any runs the second.

**Cause.** `OutputFile` looked only at a value's start, for a few operators, and not in lists.

**Fix.** It also looks after each semicolon, tab and line break, in lists too, and for `&` and cell references.

**Rejected.** Quoting: a spreadsheet that splits at semicolons finds the quotation mark inside a cell, and ignores it.

**Test.** `TrainingSetIntegrationTest.csvIsRefusedForAFormula`.
