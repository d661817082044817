# Sanitizing closed a past for `pg_stat_statements`

**Found by** a model's check of the known issues.

**Showed.** If `app` had created that extension, only `silt url --admin` opened the branch's past after `silt tenant sanitize`.

**Cause.** The extension's views are a superuser's, and giving away anything of a superuser counted as the removal of a way to one.

**Fix.** The views of `pg_stat_statements` and `pg_buffercache` read no table. Giving one away is harmless if all its rules are as in a new cluster.
Its membership in the extension would prove nothing, since a superuser can add any view.

**Cost.** None. A past that was closed stays so.

**Test.** `nor_do_the_views_of_statistics_close_it_unless_they_were_altered`.
