# An export hung on a frozen controller

**Found by** a model's outside test of the operator's tools. The command still waited after 180 s, while a second export succeeded.

**Cause.** The download had no limit on silence.

**Fix.** It fails after 150 s without a byte, and removes what it wrote. A sound controller may wait 120 s for page servers, and one that drains fails its
check of health while its exports go on, so neither a shorter time nor that check would do.

**Cost.** An export no longer outlasts a pause of its controller that is longer than that.

**Test.** `an_export_ends_when_its_controller_falls_silent`.
