# A console for a thousand forks

## The time axis

**Problem.** The chart had one even axis from the oldest branch to now. CI makes its forks in bursts,
so on a tenant that is a week old, a minute of forks shares a tenth of a pixel.

| Option | Why not, or why |
|---|---|
| Zoom and pan | the first view is still a smear, and the right zoom differs for each burst |
| Fit an even axis to the forks in view | one old fork among them squeezes the rest again, and `main`'s past is out of reach |
| **Give each gap between the forks in view a width that grows with its logarithm** | chosen: a gap of a week is about seven times as wide as one of a millisecond |

Only the last was built. Its price is that distances no longer show durations, so each tick names its
time. The test draws 1,000 forks and asserts that their lines are more than 8 pixels apart.

## Diffs

**Problem.** `silt diff` runs `pg_dump`, which a browser cannot.

Queries of `pg_catalog` from the controller would be safe, but would be a second, poorer definition of
"the schema" that disagrees with the command line. So the controller runs the same programs, through the
same code. They read the replies of a Postgres in which a tenant may be superuser, on the machine that
signs every token, so they run under Landlock, with limits on memory, output and time. The compute's
sandbox would be stronger, but allows no `connect`. The command line still runs its own dumps: they have no
limits, and cost the controllers nothing.

Moving the code showed an old hole: `pg_dumpall --database NAME` reads a name such as `host=elsewhere` as
a connection string. Names are now percent-encoded.
