# Free-space maps from a log that does not mention them

## The problem

Postgres does not log its free-space maps, and a compute loses its files at every stop. Without a
map, a restarted compute appends to tables that are half empty. The next vacuum does not repair
that, because it skips all-visible pages.

The test: load 40,000 rows, delete every second one, vacuum, add 8,000, restart from storage, add
10,000. With no map in storage the table grew from 1,175 to 1,470 pages.

## Options

1. **Do as a standby does**: measure the page after each vacuum record. Ingest would have to replay
   every vacuumed page, perhaps from object storage, and one leaf of the map covers pages on two or
   three shards. Not built.
2. **Estimate bytes** from the share of line pointers freed. Dropped on paper: a record names the
   pointers that it frees but not how many the page has, so freeing pointer 3 of 60 looks like a
   third of the page, and the excess is never used up.
3. **Count vacancies**: rows vacuumed from a page, less rows put there since. A page with a vacancy
   claims room for any ordinary row, and Postgres checks. This is exact when rows are of one size.
   The table above stayed at 1,175 pages.

## Where counting failed

When new rows are longer than the old, pages fill while vacancies are still counted. Postgres
corrects each on a visit, but only in its scratch, so every fork pays again. After refilling the
thinned table with rows five times as long, inserting ten rows on a restarted compute took **2,374**
page visits. A pull-request run would pay that with reads from storage.

The log holds the evidence: Postgres extends a table only after its own map had no room. So on an
extension ingest wipes the leaf that Postgres has just searched, and hides the other leaves at the
root until a vacancy is next made or taken. They are not wiped, because a running vacuum publishes
its upper levels only at its end, and tables do grow meanwhile. The same ten rows then took **14**
visits.

This needs all levels of a map in one place, so map pages are not striped. They are a
four-thousandth of the data.

## What is left

Space freed only by pruning HOT chains is not counted, but for a vacuum's from Postgres 17 on. A claim is 2 KB plus 32 bytes a vacancy, so a
table with a low fill factor passes over pages with few vacancies. Of indexes, only B-trees are
followed; the others find their free pages at their next vacuum.
