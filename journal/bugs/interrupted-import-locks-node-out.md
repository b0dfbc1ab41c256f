# After an interrupted import under sudo, the service could not start

Found by the tester of the operator's tools. Files were handed over only at the end, and a second run passed over whatever root already owned.

The folder is now handed over as soon as it is made, and the store gives each file that it makes to the folder's owner. A second run also hands over the store's files of an earlier one.
Handing over everything would be simpler, but a mistaken `--data` would then give root's files away.

Test: `test_an_import_under_sudo_hands_over_what_an_interrupted_one_left`.
