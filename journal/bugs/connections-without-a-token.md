# Whoever reached the API could use up its connections

A known issue of the developers' own. With 960 connections open, the node accepted no more, and refused requests kept them open for ever.

At the limit it now closes the oldest connection that has no request in progress, once that is a second old. Only a token keeps a request in progress. A flood can still delay a client by a few seconds.

Test: `test_connections_without_a_token_keep_no_client_out`.
