# Protocol versions, and two encodings

## The problem

The greeting demanded an equal version, and that went from 3 to 9 between two releases, because every
message was positional `postcard`: a new field, or a call inserted into a list, changed the meaning of
the bytes after it. A call that a node could not decode closed the connection, with all other calls on it.
So no upgrade could go node by node.

## What was chosen

- **A range in the greeting.** The newest version stays the first field, and the oldest is appended. So a
  program from before ranges reads the new greeting and refuses it in its own clear words, and a new server can say
  why it refuses an old one from the first field alone. No code speaks the old protocols.
- **The encoding belongs to the call, not the protocol.** Acceptors and page servers serve both pages
  or WAL and control calls on one connection. An encoding for each protocol would have left `clean`,
  `resolve` and `testify` unable to grow, or needed a second connection.
- **Calls go by name, outside their arguments.** As variants of one CBOR enum, an unknown call and a broken one
  would look alike, and the reply's encoding would be unknown. The name costs five bytes on a page read.
- **An unknown call is `Unavailable`.** `Invalid` reads better, but callers take it, and `NotFound`, for a
  verdict on the request. `Unavailable` sends them to the next controller, which may be upgraded.
- **CBOR, by `ciborium`**, as for the catalog's rows. `prost` would need a second definition of each type.
  CBOR was not timed: it is on no path of a commit or a page.

## Tokens

Tokens of nodes and users lie in files for years and hold only a role or an id, so their bytes are
fixed, by a type of their own. A compute's token holds a whole lineage, which will grow, and is read by
other releases during an upgrade, so it is tagged. Skipping an unknown field is dangerous in a credential:
a new restriction must be a variant, which an older node refuses.

The cost is size. By calculation a timeline with acceptors takes up to about 650 bytes of a token, so the
deepest lineage no longer fitted the 1 MiB allowed after a greeting. That is now 2 MiB.

## Pinning the formats

Sample messages in a test stop compiling with each new field, and pin only the variants that someone
thought of. `serde-reflection` lists every field and variant from the types themselves. One more test holds the
literal bytes of a greeting and three calls, against a change in the libraries.
