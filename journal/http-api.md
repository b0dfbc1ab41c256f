# The API's shape

These were decided by argument and by the end-to-end tests, not by measurement.

**The body is the command.** JSON with base 64 would make `curl -d 'close gate 7'` impossible, and two body formats would make a
command that looks like JSON ambiguous. Options go in the query, and unknown ones are refused: `expiry=5` must not mean 30 s.

**Only success is a 2xx.** The first draft answered 202 when a wait ran out. HTTP calls that "Accepted", and `curl -f` and most
libraries count it as success, so a script would have taken a queued command for an accepted one. It is 504 now. The price is that
`curl --retry` repeats such a request, which is safe only with a retry key; `emberline send` and the page always use one.

**A reader is a cursor.** Pushing deliveries into a queue for each reader needs a rule for a full queue. Here the next 16 KiB are
read from the saved log once the last have left, so a slow reader costs one buffer, and live and old entries take one path.

**Each kind of long request has its own bound.** The first version had one pool for all. Writing the test for it showed that enough
log readers would have kept an urgent command out.

**"Delivered" waits for the disk.** A console knows its command's index a sync before its log has the entry. A test that submitted
and then read the log found nothing there, so `wait=delivered` now waits for both.

**Beast on the node's own loop.** A threaded server library would have been less code, but needs a thread for each follower, and
locks around a core that has none.

**The page polls.** A browser allows six connections to one address, so with two streams to a tab the third tab would have left none
for sending.

**A half-closed client.** A client that has only stopped sending looks like one that has gone, until something is written to it. Ignoring the end of input would
let gone clients hold the 448 waiting places for up to an hour. An interim `100 Continue` would find them, but shows to simple clients. So the node sends the five
bytes that begin every answer, `HTTP/`, early: a gone client resets the connection, and a live one sees nothing unusual. [In a stream](bugs/half-closed-reader-is-cut-off.md) it is a leading zero.

**Whose answer it is.** Behind nginx, `send` took the proxy's 502 for "no", and the command was delivered. A header of our own would mark the node's answers, but
older nodes lack it. So the client goes by the body: JSON with an error code, and for a 504 a ticket. Anything else is no answer.
