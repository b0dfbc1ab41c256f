# With a standard stream closed, messages went into the export

Found by the tester who followed up users' reports. The export's file took the closed stream's descriptor.

Every command now first opens `/dev/null` in a closed stream's place, the wrong way round, so that writing a result there still fails.

Test: `test_an_export_takes_in_no_message_for_a_closed_stream`.
