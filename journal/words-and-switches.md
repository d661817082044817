# The field's words, and scaffolding that nobody used

**Problem.** A Postgres or consensus engineer could not search the code: an `Errand` was a quorum operation, a `Landmark` a term
and an LSN, and *doubt* had six meanings. Of 153 planted bugs, 102 were set by no test or script. Most commits edited the same
lines of the changelog and of the journal's index. `cargo nextest run -p CRATE` resolved other features than `make test`, and so
compiled the dependencies again, which takes about 28 minutes of processor time.

**Names** were replaced by a script that knows Rust's tokens, each within the crates where the word has that meaning. All
`--help` output and the OpenAPI document were the same before and after. One pinned format, `redo/edits.txt`, prints field
names, and its test was the only one to fail. The prose still says *log* and *position* in many places.

**Planted bugs** went by a script too, apart from about 20 places that needed an edit of their own. Their tests stay. Journal entries still name the deleted
switches, which `76ae5b6` has.

**Features.**

| Option | Outcome |
|---|---|
| Cargo's `resolver.feature-unification` | needs a nightly toolchain on 1.95 |
| Document `--workspace -E 'package(…)'` | not tried: it builds every test binary to run one |
| `cargo hakari`, as an ordinary dependency | not tried: it would put tokio's `test-util` into the program and the preloaded library |
| `cargo hakari`, as a dev-dependency | chosen. Tests share one build, and the program's features are unchanged |

**Shared lists.** A generated index would need a check that it is current, and that conflicts as before. So the journal needs no
index line, only a title, and each entry of the changelog is a file until a release.
