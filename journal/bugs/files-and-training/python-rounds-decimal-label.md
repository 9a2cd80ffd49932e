# `read_training_set` rounded a decimal label

**Found by** an independent tester (a model).

**Symptom.** The label 12345678901234567.89, in a Parquet column of type `DECIMAL(38, 2)`, became a float with no message.

**Cause.** The command's output had every digit, but the client parsed all fractions as floats.

**Fix.** A decimal column returns as `Decimal`s if a float would round one of its values. Other columns keep their floats, which existing programs expect.

**Cost.** An output with a decimal column is parsed twice.

**Test.** `test_training.DecimalLabelTest`.
