# An imported log was given up for an earlier order

Found by the tester of the operator's tools. A replacement was ordered to start at the present, and then given a whole copy, of which it delivered nothing.

The order was spent on the gap before the copy was tried against it. The copy now comes first, and an import withdraws the order.

Test: `LogImport.IsNotGivenUpForAnOrderToStartAtThePresent`.
