# Reusing a generation

The catalog numbers the owners of a tenant's shard, and all its timelines share the number. At first
the layer store refused a generation that a timeline had been owned under before, since a handle
that was closed might still be writing under the same names. So the page server claimed a new one
whenever it uploaded or cleaned a timeline that had left memory and come back.

Reading the two halves together showed the flaw, before any benchmark did. A new claim deposes the
owner of every other timeline in the tenant, and a deposed owner's merge is thrown away. With
thousands of branches coming and going, a merge of the primary that takes minutes would never end.

Options:

- A generation for each timeline. It costs a catalog write for each branch that is ever uploaded.
- Let the new handle take over from the old one in the same process. That needs the locks of two
  handles at once, and is unsafe if it is cancelled halfway.
- Allow reuse only once the old owner and all its tasks are gone, and rank owners by generation and
  then by a serial number of the process. The old owner can never be confirmed again, which is all
  that a new generation would have ensured, and a request of its that lands late ranks lower.

We built only the last (`timeline/tenure.rs`). While the old owner still lives, the page server
claims anew as before. The model test reuses generations at random, stale ones included.
