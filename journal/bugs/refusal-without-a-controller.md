# While no controller answered, a gateway's refusal was wrong, and told too much

**Found by** a model's outside tests of branches and of access.

**The faults.** The right password of a branch whose name had had another was called wrong, on which drivers give up. And a stranger got that
answer only for branches that exist.

**The cause.** When a password does not match the remembered one, the gateway asks a controller again. It took "no answer" for "wrong".

**The fix.** Every login that cannot be decided gets the look-up's own error, as 57P03. It is logged and delayed as a wrong password is, so guesses stay
no cheaper. If controllers hang, the refusal comes a fixed time after the proof, since a remembered login is asked about twice.
One fixed text was not chosen: the error also says why a branch's change is stalled. It can still name a controller's address.

**The cost.** Such a refusal comes 100 ms later, or about 400 ms if controllers hang.

**Test.** `without_a_controller_a_new_password_and_a_missing_branch_get_the_same_answer`.
