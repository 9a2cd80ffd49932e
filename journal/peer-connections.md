# Peer connections

## Problem

After a network partition heals, TCP resumes at its next retransmission, and its back-off grows to many seconds. That is
longer than the 2 s budget. A joining node must also get replies before anybody knows its address.

## Options

The choice was reasoned; recovery time after a real packet-dropping partition has not been measured.

| option | verdict |
| --- | --- |
| One connection for each direction, with `TCP_USER_TIMEOUT` | Simple, but every frame costs a separate TCP acknowledgment, the option needs epoll, and a proxy that acknowledges without forwarding defeats it. |
| A short connect timeout | Finds a healed network quickly, but never connects over a round trip longer than the timeout. |
| One connection for both directions, a silence timeout, and overlapping dials | Chosen. |

A connection is reset after 700 ms plus two round trips with frames sent and no byte received. A receiver with nothing to
say answers with an empty frame within 200 ms, so an idle connection costs nothing. Time is counted in event-loop ticks,
so a node that resumes from a pause does not blame its peers. A dial starts every 200 ms while frames wait, each with a
3 s timeout, and the first to connect wins.

File transfer shares the peer port, but moves to its own thread after the hello. It opens one connection for each file,
because the open descriptor is what keeps a file readable while a merge deletes it.
