# `revoke --update-register` called a console "STILL IN" that was out

Found by the tester of the core. A replacement had brought its own order, and the key had changed. The report counted only the orders that the register had seen confirmed. It now counts the mesh's.

Test: `test_an_update_of_the_register_counts_the_order_that_a_replacement_brought`.
