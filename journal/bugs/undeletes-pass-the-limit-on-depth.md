# Deleting and undeleting passed the limit on ancestors

**Showed** after 2,010 rounds: the branch could no longer be forked.

**Cause.** A kept branch goes on in a fork of its timeline, and nothing checked that fork's depth.

**Fix.** A deletion that would be kept, or a time to live that leads to one, is refused if the branch would come back too
deep to fork. `--purge` still works. Each round still adds an ancestor, since a sealed WAL cannot be opened again.

**Test.** `no_deletion_is_kept_that_would_come_back_too_deep_to_fork`.
