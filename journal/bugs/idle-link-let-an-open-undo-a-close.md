# With any IP link in the mesh, two consoles that returned together undid a confirmed "close"

**Found by** the second tester of the clients' record. Each held an urgent "open" from 8 s before the "close".

**Cause.** For each, the other had yet to name its clock, so its span ended at its stamp, and it won that doubt.

**Fix.** An unnamed clock voids only the start. Every console starts its spans by the slowest clock or not at all, so the end needs no such care.

**Tests.** `SavedSpan.TwoConsolesThatReturnTogether…`.
