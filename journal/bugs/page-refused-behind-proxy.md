# The page did not work through a proxy

A lead of the testers', shown with Chromium and nginx as it comes.

**Cause.** The node compared `Origin` with `http://` and `Host`. A proxy that changes the host or adds TLS makes them differ, also for the page's own scripts.

**Fix.** The page's files hold no secret, and are served to any origin. The page names its origin in a header of its own, which a browser sends for another site only after a preflight, and the node refuses those.

**Test.** `test_the_page_sends_through_a_proxy_that_changes_the_host`. TLS takes the same path, and was not run.
