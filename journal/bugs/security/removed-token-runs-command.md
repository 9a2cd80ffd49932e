# A removed token dropped a view

**Found by** an independent tester (a model), who sent a request's headers, removed the token, and sent the body 20 s later.

**Cause.** HTTP checked the token only when the headers arrived.

**Fix.** It checks it again when the body is complete. The first check stays, since it keeps callers with no token from buffering bodies.

**Cost.** A second hash of the token for each request; not measured.

**Test.** `HttpSecurityTest.tokenThatIsRemovedBeforeTheBodyRunsNothing`.
