# An output path with `;` or `?` failed with DuckDB's error

**Found by** an independent tester (a model). The messages were "Invalid URL entry", and "Cannot open file" for a path that the user had not given.

**Cause.** A job's database is beside its output. The JDBC driver reads options after `;`, and DuckDB puts its WAL's suffix before `?`.

**Fix.** Such a path is refused at once, with its cause.

**Failed attempt.** A symbolic link to the job's directory works for `;`, but DuckDB resolves it before it looks for `?`.

**Test.** `IrregularLabelsIntegrationTest#outputPathWithAUrlDelimiterIsRefused`.
