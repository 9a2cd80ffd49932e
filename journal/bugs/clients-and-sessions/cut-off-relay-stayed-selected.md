# A relay that was cut off from a leader stayed selected

**Found by** a review. In a cluster with [relays](../../write-relays.md), each write with a timeout under 250 ms stayed `UNKNOWN`.

**Cause.** The client chose a relay only by its own link to it. A resend bypasses the relay, but such a write ends before its resend.

**Fix.** If a relayed batch is probed for or abandoned without its leader's response, the client avoids that relay for that leader for 30 s.

**Cost.** A slow leader spreads a client's frames over more relays meanwhile.

**Test.** `WriteRelayTest.writesWithAShortTimeoutLeaveARelayThatIsCutOffFromTheLeader`.
