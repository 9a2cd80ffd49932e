# A node with slow reads keeps its leaderships (open)

Found by an independent tester (a model), as a regression of fa43079. With 20 ms history reads on one node, 103 to 176 of 240 writes took over 1 s.

`LookupProgress` takes many lookup slices as proof of a fast disk, but most slices read nothing.

No fix was tried. The change stays, since without it a backlog of lookups moved leaderships continuously. Next, measure the time of each read.

Test: `LookupProgressTest`, an expected failure.
