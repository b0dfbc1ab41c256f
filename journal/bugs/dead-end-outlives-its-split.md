# Emptied units wait minutes to join after a split

**Found by** the tester of the seats' fixes.

**Cause,** as read. A history with no command since its `go-on` calls itself a dead end for as long as the alarm lasts.

**Open.** The cure for a needless `go-on` brought this, and stays, since commands missed the mesh without it. No test shows it.
