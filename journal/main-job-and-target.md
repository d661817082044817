# The main job, and the number that measures it

## The problem

A storage system can be made to look good at almost any one thing. We needed one job and one number
that, if they improve, mean that Tidewell's day has improved, and that cannot improve otherwise.

Tidewell makes 6,000 branches an hour, nearly all for the same purpose: a pull request gets a copy
of a tenant's database, runs its migration and its tests, and throws the copy away. A person or an
agent waits for each one, and primaries keep committing meanwhile.

## Jobs that we considered

| Job | Why not |
|---|---|
| Create a branch | It is one catalog write. Neon does it in 4.8 ms, and nobody waits for that. |
| Fork to first query | Neon takes 142 ms against 45 ms for a bare Postgres start. But its whole pull-request run has a median of 1.4 s against 0.13 s of warm SQL, so nine tenths of the loss comes after the first query. A design that starts fast by reading nothing would win this and lose the real job. |
| pgbench on a primary | It matters, but it never forks and never reads a cold page. |
| Pages a second | A means. It says nothing of how many round trips a run needs. |
| **Fork, connect, migrate, test, drop, while primaries commit** | Chosen. It crosses every part, and no cost can be hidden by moving it to a later step. |

The figures for Neon and stock Postgres were measured before this project began, on 16 cores of a
shared machine. In that test Neon's primaries also committed 40 to 45 times slower at the p99 while
runs went on, which is why the benchmark reports that ratio beside the wait.

## Why the p99, and why of excess

At 6,000 runs an hour, the slowest 1% is one run a minute, and a pull request with many pushes will
meet it. A mean would hide exactly the cases that storage gets wrong: the cold tenant, the fork at
the head of a busy primary, the long chain of records.

A p99 of plain waits fails differently. One run in ten rewrites a table, so the slowest 1% would be
the largest tenant's rewrites whatever storage did, and a regression of 300 ms in every small run
would not move it. So each run is held against itself:

    excess = wait − 1.25 × the same SQL on a running, warm, stock Postgres

The quarter is an allowance for work that grows with the data. Without it the heaviest migration
would again decide the result; with a pure ratio instead, the lightest would.

## How the benchmark avoids flattering us

- **Open loop.** Runs start on a Poisson schedule however late earlier ones are, and the wait counts
  from when the run was due. A closed loop slows its arrivals whenever the system stalls.
- **A failed or wrong run is infinitely late**, so eleven in a thousand make the p99 infinite.
- **The baseline gets every advantage.** Stock Postgres runs each script alone on the machine, with
  all pages in its buffers, without the cost of connecting, and on rows that no primary has churned.
  Silt's runs overlap each other and eight primaries.
- **New data each time.** The seed decides rows, arrivals and SQL. It does not decide the tenants'
  sizes or the mix of runs, so there is no lucky seed to look for.
- **Tenants keep their size.** Primaries remove as many rows as they add. Otherwise a long
  benchmark would compare ever larger migrations with a fixed baseline.
- **The primary's rate is measured**, from `pg_stat_wal`, and its pace corrected each second.
- **Each cold run has a tenant of its own**, so none is warmed by the one before.

## How every answer is checked

A fork of a busy primary may land on any of thousands of states, so the expected answers cannot be
known beforehand. Stopping the primary around each fork would remove the very race that we want to
test, and comparing the fork with a second fork would only show that Silt agrees with itself.

Instead each of the primary's connections commits numbered steps, and counts them in a table in the
same transaction. Steps of different connections commute. The eight counts that a fork shows
therefore fix its whole content, and a model in the benchmark replays that many steps and computes
every answer. The counts themselves must be those of one instant between the fork's request and its
reply: nothing acknowledged earlier missing, nothing sent later present, and no commit present whose
predecessor in real time is missing.

The model is tested against stock Postgres, where it must accept every answer, and must reject them
when it is one commit short.

## What it does not show

The default tenants are small, so that a thousand baselines can be copied and timed in minutes;
`--largest` scales them. Everything shares one machine's cores and disk unless the benchmark is aimed
at a remote cluster, so there is no network round trip, and object storage is a local directory.

Cold tenants are copies of the smaller half, so by default of 18 MB at most. A fork in the past goes
back no further than the benchmark's own start. And a cluster that is not run as root has no
[spares](warm-starts.md), so its runs connect more slowly than the recorded ones.
