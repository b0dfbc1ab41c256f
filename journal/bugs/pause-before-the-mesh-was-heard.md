# A pause counted towards no age before the console had heard the mesh

**Found by** the fault search, and listed as `paused-clock-age`. An "open" of 64 s read at most 8 s old.

**Cause.** Such a console cannot tell a pause from time in which it was off, and took it for the second.

**Fix.** A step of mesh time of over a second adds to the wait of each open command with a topic. A named expiry then reads `unknown` until it has surely passed.

**Cost.** An "open" that is given before a console first hears the mesh ages by the time that it was off.

**Tests.** `SavedSpan.ACommandsAgeCountsAPause…`.
