# A node that started on a full card was never found again

Found by the tester of the disks: a gate never obeyed, though its node had room again and delivered.

The node tried once to write `api.json`, by which clients find it. It now tries every second, off the radio's thread, until it works.

Test: `test_a_founder_starts_on_a_full_card_and_is_found_once_there_is_room`.
