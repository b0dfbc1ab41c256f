# A console with a full card holds its event back

**Found by** the tester of the clients. Its 503 said that it sends the event, and no other console had it after 100 s.

**Cause,** as read. `post_bulletin` waits for a durable write, and a console unicasts nothing.

**Open.** No fix has been tried.
