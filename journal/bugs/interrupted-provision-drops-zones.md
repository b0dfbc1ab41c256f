# Commands committed in the middle

Found by the tester of the operator's tools. Killed and run again, `provision` left units with no zones or did not list changed bundles, `successor` left no log, and `install` spoilt the bundle that it had kept.

**Cause.** Each wrote some files after the one that made its work count, and a second run went by what it found.

**Fix.** The register holds the names, and comes last. A new mesh's register replaces the mark `UNFINISHED` in one rename. A note keeps the list of changed bundles until it is printed. `install` removes the old `node.json` once its copy is whole, and moves a founder's entry by a claim that the source answers, so a kill neither loses nor doubles it.

**Cost.** A `--replace` of a console that is killed between saving and printing signs a second order when repeated, since its first bundle may be in use.

**Test.** `test_interruptions.py` kills each command at every rename, removal and sync. It also found that a leftover copy of the log blocked `successor`.
