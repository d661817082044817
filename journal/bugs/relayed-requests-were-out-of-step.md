# A relayed session's requests were parsed out of step

**Found by** a model's outside tests of the log and of clients.

**Showed.** Through a gateway on another machine, 20 pipelined requests waited for 20 quorum rounds in turn, and not [for one](../one-round-for-a-pipeline.md).

**Cause.** There the startup packet comes through the socket. It has no type, so the library misread its length, and found no request after it.

**Fix.** If the host hands over no startup packet, the parser begins as if a type had passed. That covers the host's own sessions too. What a reply must wait for is unchanged.

**Tests.** `so_does_a_pipeline_from_a_gateway_on_another_machine`. `nor_does_one_leave_through_a_gateway_on_another_machine` checks that a deposed compute answers nothing on that path.
