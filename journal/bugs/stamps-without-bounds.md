# Stamps and dates had no bounds

**Seen** in a second reading of [the acceptors' dates](../dates-from-acceptors.md), and then in one test each.

| Fault | Fix |
|---|---|
| A hostile writer that appends single bytes and never commits them could fill an acceptor. Its limit counts WAL, and a journal rewrite kept some twelve bytes of stamp for each byte. The result was still sparse, so it was rewritten for ever. | Fewer bytes than the shortest record take the next stamp. No honest append is that short. |
| A writer can make any date vague, by calling its WAL committed as it sends it. With one such date in each object, a controller read the whole history window into memory. | A lookup reads the eight narrowest objects, and as many rounds of reports. The others count by their bounds, which can refuse a time but never mistake one. |
| Dating a backlog kept nothing until it had 100,000 dates. If a call failed or the trim's minute ran out before that, each attempt began again, and nothing was trimmed. | What has come is stored after ten seconds, and before a failure is reported. A failed trim is logged as a warning. |
| The time of a stranded branch's last commit was missing when the lost machines were silent: the lookup waited for a majority, and its caller only two seconds. | A lookup by survivors waits one second after the first report. A rescue, whose dates are final, still waits in full. |

**Not chosen.** Counting stamps against a tenant's room would have put journal sizes into the index. Refusing short appends would have
made a rule of the log depend on Postgres's records. Fewer trims at once would have let stranded timelines take all the turns.

**Cost.** One more small object for each ten seconds of a backlog, or for each failed attempt.
