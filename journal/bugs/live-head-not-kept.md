# A fork of a live head was refused as not kept

**How it showed.** With no fault, about one fork in 200 of a branch that had written nothing got a final 410,
"X is not kept; the oldest position kept is X", while other forks of it were being deleted.

**Cause.** A position below the horizon is kept by its pins. The controller listed only the first, and then read it in
its transaction. If that one was released in between, the position counted as unpinned.

**Fix.** List again, until a pin is found that is still there or none is left (`History::is_pinned`). No cost.

**Test.** `a_position_stays_kept_when_the_first_of_its_pins_is_released_under_the_reader`, in `controller`.
