# A follower could sleep through the write that it waited for

Found by reading `LogRoutes::stream_part`, and never seen in a run.

**Cause.** A follower that cannot yet read an entry sends an empty part, and is busy until that is out. A change of the log in that moment, such as the
saving of a zone's date, woke nobody. The follower then waited for the next write.

**Fix.** It remembers a change that came while it was busy, and tries again.

**Test.** None: the window is one turn of the event loop, and no test could hit it reliably.
