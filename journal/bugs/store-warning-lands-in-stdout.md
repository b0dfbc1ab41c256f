# A warning of the store was printed among the entries

Found by the tester of the store's fixes: `log --json` of a killed node on a full card. Only a node chose where its log lines go, and the default is standard output. Every command now sends them to standard error.

Test: `test_a_warning_of_the_store_is_not_printed_among_the_entries`.
