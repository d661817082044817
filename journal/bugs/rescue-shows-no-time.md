# A rescue does not say when the last kept commit was made

**Seen.** With two acceptors' disks lost and the third behind, `silt rescue` kept commits that only a page server had, and showed `-` under
LAST COMMIT KEPT. The release before showed a time. The runbook has the operator compare that time with the application's records before accepting a loss.

**Cause.** Since [acceptors date the WAL](../dates-from-acceptors.md), only an exact date was shown. The stamps of that WAL had gone with the disks.

**Fix.** A time that is only shown to people falls back on the commit record's own, held within whatever bounds the stamps give.
Looking up a time does not, since there a host's wrong clock would pick the wrong moment.

**Test.** `a_rescue_keeps_what_only_a_page_server_holds_even_if_the_shard_has_moved` now also asks for the time.

**Cost.** One read from a page server, only where the date is in doubt.

**Left.** That read follows the shard's route. If the shard has moved to a page server that lacks the WAL, there is still no time, though the commits are kept.
