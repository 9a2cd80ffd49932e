# YAML changed an expression and a cluster id

**Found by** an independent tester (a model), on c74e9a4 too.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A `where` of two lines lost its second condition, so a count was 3 instead of 1. | YAML joined the lines, and the first ended in a `--` comment. | `apply` refuses a comment that is on no single line of the file. | `PipelineCompilerTest` |
| `cluster_id: 12e34567` became `Infinity`, and `2027.10` became `2027.1`. | The name was the text of a parsed number. | A name whose spelling would change is refused. | `NodeConfigFileTest` |

Reading the name as written was rejected: an existing node would then refuse its own `data_dir`.

`~` and `${NAME}` in `data_dir` stay literal, as in every other YAML value.
