# A young stream disabled the history check of another

Found by an independent tester (a model), as a regression of [the exemption of young streams](../views-and-catalog/young-stream-refuses-promotion.md).

`promote` without `--force` took a windowless `last` of an old stream to null, because the version also had a windowless feature on a young one.
The replicas proved full history only for the young stream, but the exemption covered the whole version.

It now covers only young streams. The proof includes each of them on which any version of the view has a windowless feature.

Test: `YoungStreamPromotionTest.youngStreamExemptsNoOtherStream`.
