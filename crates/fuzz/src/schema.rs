//! What the generator and the checks agree on: the tenant's name, and the indexes of a table.

pub const TENANT: &str = "fuzz";
/// The database that is never dropped or copied. It holds the tables `commits` and `ballast`.
pub const CONTROL_DATABASE: &str = "postgres";
/// Row ids are below this, which bounds the size of a table.
pub const IDS: u32 = 6000;

/// A table has at most one index in each slot, named `table_slot`, so a probe can use no other.
pub struct IndexSlot {
    pub name: &'static str,
    /// What may follow `CREATE INDEX … USING`.
    pub definitions: &'static [&'static str],
    /// A condition that each definition serves, in terms of a number `g`.
    pub probe: &'static str,
    /// `g` runs from zero up to this, so that the probes together find every indexed row.
    pub probes: u32,
}

/// The primary key, which every table has.
pub const PRIMARY_KEY: IndexSlot = IndexSlot {
    name: "pkey",
    definitions: &[],
    probe: "id >= g * 500 and id < g * 500 + 500",
    probes: 12,
};

/// Only the unlogged table has it. Its signatures lie where other pages have line pointers. The
/// first column sets the same half of their bits, and the one bit of the second decides a probe.
pub const DENSE_BLOOM: IndexSlot = IndexSlot {
    name: "dense",
    definitions: &["bloom ((id * 0), (h + 1)) with (length = 1024, col1 = 700, col2 = 1)"],
    probe: "h + 1 = g + 1",
    probes: 200,
};

/// The columns are those of `fuzz.rows` in `runner/template.sql`.
pub const INDEX_SLOTS: &[IndexSlot] = &[
    IndexSlot {
        name: "a",
        definitions: &[
            "btree (a)",
            "btree (a) with (deduplicate_items = off, fillfactor = 10)",
            "btree (a desc, t) include (id)",
            "gin (a)",
            "gist (a)",
        ],
        probe: "a = g",
        probes: 50,
    },
    IndexSlot {
        name: "h",
        definitions: &["hash (h)", "hash (h) with (fillfactor = 10)"],
        probe: "h = g",
        probes: 200,
    },
    IndexSlot {
        name: "b",
        definitions: &[
            "brin (b) with (pages_per_range = 1)",
            "brin (b) with (pages_per_range = 4)",
            "brin (b int4_minmax_multi_ops) with (pages_per_range = 2)",
            "brin (b int4_bloom_ops) with (pages_per_range = 1)",
        ],
        probe: "b = g",
        probes: 16,
    },
    IndexSlot {
        name: "x",
        definitions: &["bloom (x, y)", "bloom (x, y) with (length = 512, col1 = 4)"],
        probe: "x = g",
        probes: 5,
    },
    IndexSlot {
        name: "tags",
        definitions: &[
            "gin (tags) with (fastupdate = off)",
            "gin (tags) with (gin_pending_list_limit = 64)",
            "gin (tags)",
        ],
        probe: "tags && array[g, 100 + g * 7, 300 + g * 61]",
        probes: 12,
    },
    IndexSlot {
        name: "p",
        // Points have a sort order, so the first is a sorted build.
        definitions: &[
            "gist (p)",
            "gist (p) with (buffering = on, fillfactor = 20)",
            "spgist (p)",
            "spgist (p kd_point_ops) with (fillfactor = 20)",
        ],
        probe: "p <@ box(point(g * 125, 0), point(g * 125 + 124, 1000))",
        probes: 8,
    },
    IndexSlot {
        name: "r",
        definitions: &["gist (r)", "spgist (r)", "brin (r) with (pages_per_range = 2)"],
        probe: "r && int4range(g * 700, g * 700 + 700)",
        probes: 8,
    },
    IndexSlot {
        name: "t",
        definitions: &["spgist (t)", "btree (t text_pattern_ops)"],
        probe: "t ~>=~ ('key/' || g) and t ~<~ ('key/' || g || 'z')",
        probes: 10,
    },
];
