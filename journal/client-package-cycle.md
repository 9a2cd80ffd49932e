# The cycle between `client` and `client.routing`

A review asked for both package cycles to go. That of `feature` and `processor` is gone. This one stays.

`io.freshpipe.client` has both `FreshpipeClient`, which creates the routing core, and the value types that the core returns, such as `ReadResult` and `Session`.

| option | verdict |
| --- | --- |
| Move the value types or `FreshpipeClient` | Every user's imports break, and users gain nothing. |
| Merge the packages | Over 50 internal classes would join the public package, and `ArchitectureTest` could no longer keep the simulated code free of threads and clocks by its package. |
| Find the core through a `ServiceLoader` | It hides the dependency, and adds a way for a shaded jar to fail. |

So the package has two layers, which `ArchitectureTest` enforces by class: no type that `routing` reaches depends on `routing`.

The two cycles of `protocol` are gone. Moving `FieldType` would have changed 116 files and a type that users see. Instead, the catalog reads fields through `FieldAccess`, and three methods moved to `record`.
