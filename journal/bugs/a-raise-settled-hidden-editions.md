# A raise settled editions that late puts had hidden

**Problem.** A listing has the eight newest copies of the catalog's edition, and a lost catalog's late puts can fill it. Checks had learned to list the whole folder then,
but a raise had not. Suppose the lost catalog came back under the controller that made those puts. Its next raise saw only its own copies, passed, and marked every
edition below them as settled. From then on no check looked at the successor's copies: its confirmed changes were gone, and a generation was given out twice.
Found by asking which callers of `check_raises` still saw only eight.

**Fix.** A raise extends its listing as a check does, against the `raises/` row that its own transaction reads. Waiting for the check that runs every 5 s is no
option, since any change comes first. The longer listing is made only when none of the eight is settled, so an ordinary raise costs what it did.

**Test.** `nor_if_the_controller_that_made_those_puts_is_still_running`.
