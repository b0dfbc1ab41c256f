# An old backup led to a second authority

Found by the tester of earlier leads. `revoke` advised `--add-authority` for a mesh that had one, and the reinstalled console's commands were forged.

**Cause.** The advice came before the node was asked, and `install` took any bundle.

**Fix.** `revoke` and `go-on` ask first. `--add-authority` refuses if a bundle in the folder has one, and `install` refuses a bundle with another authority, with none, or with revoked keys.

**Cost.** Offline and with no bundles, `--add-authority` still cannot tell.

**Test.** `test_a_backup_from_before_the_authority_leads_to_no_second_one`.
