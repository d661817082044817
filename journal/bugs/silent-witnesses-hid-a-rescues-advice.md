# Silent witnesses hid a rescue's advice

**Problem.** A test restarted a controller without two of its witnesses, and then rescued a branch, which is a way out of that state. The rescue was rightly refused until
the lost acceptors were named in `--switched-off`. But a conflict waits for a confirmation, so the operator read only that the request "may have taken effect".

**Fix.** A rescue's conflicts wait for none. Other conflicts wait because a repeated request learns from them that it has succeeded, whereas a repeated rescue succeeds again.
To dismiss the witnesses before the checks would also have shown the advice, but a refused rescue must give nothing up.
