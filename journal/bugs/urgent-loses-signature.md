# A short urgent command lost its signature

Found by the tester of the record, and caused by naming overtaken commands in the urgent entry. With 24 to 30 of them a signature no longer fitted the frame, so the command got a MAC, and was `authenticated` only at its target.

A command that would be signed without these marks is now signed with them. Cost: a second frame in that case.

Test: `Proofs.AShortUrgentCommandIsSignedHoweverManyItOvertakes`.
