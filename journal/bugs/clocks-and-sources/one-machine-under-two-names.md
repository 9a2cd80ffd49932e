# Two nodes of one machine confirmed each other's clocks

**Found by** a review, and reproduced by an independent tester (a model). Two nodes had two addresses of one machine, which was suspended for 7 s.
They then answered `FRESH` with a bound of 0.3 s, without writes that were 5.7 s old.

**Cause.** The default `machine` is the address, so their stopped clock counted as two.

**Fix.** A node registers its kernel's boot id, which containers share too. `MachineNames` joins the nodes with an equal name or boot id, for bounds and for votes on cluster time.

If all replica nodes have one boot id, the names alone count. No write is accepted while that kernel is suspended, and with no second clock
every read would be `latest` and no declared source would be fresh. The tester's script stops two of five processes' clocks on one kernel,
which no suspension does. It shows the fix only if those two get a boot id of their own, in a mount namespace. With only that change, 0 of 90 answers are falsely fresh, and 48 of 90 with 0.3.0.

**Not covered.** Two virtual machines that are suspended together still need one `machine`. After a reboot, two nodes have different ids
from the first one's registration until the second one's.

**Cost.** 36 bytes a node in the metadata, from feature level 4.

**Tests.** `SharedKernelTest`.

Checked by a review (a model): a safe fix could pass that script, by counting one kernel as one clock in every cluster, at the cost above. So the exception is a choice. Processes that are checkpointed and restored together on such a kernel still need one `machine`.
