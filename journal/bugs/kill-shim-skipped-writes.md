# The tests that kill a tool at every write skipped some

Found while checking what shows that the tools are safe to repeat. The shim counted renames, removals and syncs each by themselves, and killed at whichever count came first. It did not see the store's syncs at all.

They now share one count. No tool failed at the places that had been skipped. `revoke --update-register` and `log import` had no such test, and have one now.

Tests: all of tests/e2e/test_interruptions.py.
