# Commands confirmed after a mending were erased at the next start

Found by the tester who followed up earlier leads, with one flipped bit in the database's header.

A page that has failed SQLite's checks can pass them once it is cached. So the rebuild copied records that the node had not been given, and they clashed with its new commands.
A rebuild now writes [the records in memory](read-error-passes-for-sound.md), which are just those that the node has.

Test: `StoreTest.AMendedFolderHoldsJustTheRecordsThatItGave`.
