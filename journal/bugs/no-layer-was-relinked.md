# Merges of a real load relinked no layer

`silt_layers_relinked_bytes_total` stayed at zero through 13 GB of `silt bench bulk`, and through 3 GB with one writer, though the test of relinking passed.

The first guess was that creating a table erases its key range. It does not. The manifest showed the cause: each layer began with the page with which
the one before ended. A page of that load has about 18 versions, one for each row, and a layer ended at whichever version filled it. Layers that share a key
cannot be relinked. The test gave each page one version.

A layer may now grow by a quarter to end its last key. Only a key with more versions than that is still parted. Relinking whole chains of such
layers would not have helped, since one chain spans a run, and later runs touch its ends. The format is the same, and older layers lose their shared keys at their next merge.

`a_merge_keeps_the_layers_of_a_table_that_grows_row_by_row` kept 0 of 94 layers before, and now demands all but five. The gain in a real load was not measured.
