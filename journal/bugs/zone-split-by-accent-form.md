# Two forms of ñ made two zones

A tester who followed up reports from the field had a zone `confirmed` while one siren, whose row had n and a combining tilde, was never named. Cause, fix and tests are those of [case outside A to Z](accented-names-keep-case.md).
