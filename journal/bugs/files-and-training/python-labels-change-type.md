# `read_training_set` mixed a label column's types, or raised

**Found by** an independent tester (a model).

**Symptom.** The labels `Decimal("12.50")` and `Decimal("30.00")` returned as `'12.50'` and `30`. A column of dates, of timestamps with no zone, or with an infinity raised an error that named no column.

**Cause.** Labels used the encoder of events, which relies on each property having a typed field.

**Fix.** `encode_labels` writes a column's decimals as text unless all are whole, and dates, local times and time deltas as text. It allows infinities, and an error names the column.

**Test.** `test_encoding.DataFrameTest.test_each_label_column_has_one_type`.
