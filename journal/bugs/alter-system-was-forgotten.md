# `ALTER SYSTEM` was forgotten

**Showed.** The statement succeeded without a word, and its setting was gone after the branch's next sleep. A model's trial of real applications found it.

**Cause.** It writes a file in the compute's directory, which is in no WAL.

**Fix.** The statement still works, and ends with a warning that its setting lasts only until this compute stops. The warning names `ALTER DATABASE` and `ALTER ROLE`, which last.
Storing the file instead would have let one statement keep a branch from starting, with no way in to undo it.
We first refused the statement. That broke operators' scripts which change a setting for the life of one compute, and left no way to change a setting of the whole server.

**Cost.** The setting is still forgotten, so a script that ignores warnings is no better off.

**Test.** `alter_system_warns_that_it_lasts_only_as_long_as_its_compute`.
