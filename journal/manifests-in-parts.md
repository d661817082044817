# A large run is listed once, and not in every manifest

## The problem

An owner put its whole manifest after every upload and merge, at about 45 bytes a layer. That was 1.2 MB for a sparse tenant of 2 TB. A dense one with a week of history has about 300,000 layers,
which makes 13 MB at least every 16 s, and its surveys can add 6 MB. Nearly all of that is the same each time.

## Options

The figures are calculated for 300,000 layers. Only the last option was built.

| Option | Bytes for an upload | Why not |
|---|---|---|
| A whole manifest now and then, and the changes since it in between | about 200 kB on average, growing with the square root | It needs a format for changes, and a rule for when to begin anew |
| Cut every run's list into pieces by its contents | about 55 kB | It also bounds what a section of a merge puts, but opening takes 300 requests, and every upload hashes all layers |
| **Each large run's list is an object, a *part*** | at most about 60 kB | Chosen. Runs never change, so a run's address in memory says whether its part is current |

A part is encoded as a manifest with one run, so it needed no format of its own.

## What keeps it safe

- A part has the owner epoch in its name and lies among the layers, so holds and sweeps treat it as one. No successor refers to it, since an owner's first manifest is whole.
- We first overlooked this case. A successor sweeps a deposed owner's parts, and that owner then uploads more, which a rescue needs. Its manifest could no longer be read, where before only its old layers were gone.
  So unconfirmed runs always stay in the manifest. For a salvage, a run whose part is gone gets one layer that spans all keys and does not exist. A read that comes to it reloads, and takes no page for absent.

## Gain and cost

In `an_upload_puts_no_more_bytes_for_a_shard_with_a_hundred_times_the_layers`, uploading one page puts as many bytes for 10,000 pages as for 100, to within 32.

A shard with a run of 256 layers, which is 4 GiB of dense data, takes one more round of requests to open. An active shard reopens from memory and does not pay that.

These still grow with a shard:

| What | When |
|---|---|
| The parts of the runs that a section of a merge or a cleanup changes | once for each 2 GiB that is rewritten, so under 1% of that |
| One whole manifest, one writing of its parts, and a listing of the layers | for each new owner |
| Some passes over the layers' records in memory, one of them under residency's lock | at each upload; not timed |
