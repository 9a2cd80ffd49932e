# An export repeated a retry whose lookup had changed

An independent tester (a model) found it: 31 of 47,458 events in a run with faults.

A first attempt reached only some keys. Its unchanged retry looked up another value, which is no conflict, so each key kept its own.
`EventCopies` compared those fields too, took the copies for conflicting events, and wrote a row for each.

The comparisons now omit the fields that a lookup or a reference fills, as the nodes' do. `LookupIntegrationTest` has the case.

That fix first omitted a reference's copied keys too, and so merged two events that share only an id and a time. The same tester found it. Keys stay in the comparisons.
