# A rebuild in a running node dropped records

Found by the tester who followed up earlier leads. Two pages went bad under a running console, which rebuilt its database and lost ten queued commands at its next start.

The rebuild copied records only up to the first damaged page. It now writes them [from memory](read-error-passes-for-sound.md), and loses none.
It also held the readers' mutex over its syncs, which stopped the radio's thread. Readers now keep the old file until the new one is in place.

Test: `StoreTest.ARebuildKeepsTheRecordsOfAPageThatWentBadWhileItRan`.
