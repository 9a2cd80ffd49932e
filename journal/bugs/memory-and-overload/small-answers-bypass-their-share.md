# Unsent HTTP answers of up to 32 KiB had no limit

Found by a review. Each of 4,096 connections could hold one, which is 128 MiB on any heap. No process has shown it.

Such answers are exempt from the share, so that one client that does not read a large answer cannot make all others fail. Refusing them at a second
limit would have brought that back. The node now writes the answer, and closes the connection only if the socket does not take it while the unsent answers
are a quarter above their share. A client that reads each answer before its next request has an empty socket.

Cost: on such a node, a client that pipelines requests and reads slowly loses its connection, and must resend.

Test: `HttpListenerTest#unreadSmallResponsesCloseTheirConnectionAboveTheLimit`.
