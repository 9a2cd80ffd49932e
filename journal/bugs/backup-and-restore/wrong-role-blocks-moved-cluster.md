# One node's wrong `role` blocked a moved cluster

**Found by** an independent tester (a model), on separate processes. Erasing a copy's addresses had introduced it.

**Symptom.** After all nodes had moved, all were unready and refused HTTP requests for as long as that node ran.

**Cause.** The leader ignored its registration, but counted its messages. So it was `UP` with an erased address, for which all routing tables wait.

**Fix.** The leader registers everything but the role. The node itself stays unready, and says why.

**Test.** `MovedClusterTest#nodeWithTheWrongRoleDoesNotBlockTheOthers`; `scripts/mutate address-despite-wrong-role`.
