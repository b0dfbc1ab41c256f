# A retry whose condition was read anew counted twice

**Found by** a reader of the history.

**Cause.** The tag hashed the condition's index.

**Fix.** It does not, so the log calls such a try a repeat. A console that knows the first try refuses it, since a client that means a new "close" must not hear of success. It also looks for the tag of release 3.0.0, which fits only an unchanged retry.

**Test.** `ReadAnew.*`.
