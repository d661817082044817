# A backend continues its gateway's TLS session

**Problem.** With TLS, which every cluster of several machines has, the gateway relayed each session. That adds two wake-ups and four
reads and writes to a statement, and halved selects.

| Gateway and compute | A statement passed through | Now |
|---|---|---|
| one machine, no TLS | nothing | nothing |
| one machine, TLS | the gateway and a socket pair | nothing |
| two machines | the gateway, a second TLS connection, the host and a socket pair | the same |

The suspected hop across the network is not on a run's path: a fork that is started as it is made gets a URL whose first gateway is beside its
host. The hop remains behind a balancer (`gateway-address`), and for a fork's later URL when the fork runs away from its tenant's usual host.

**Roofline.** Stock Postgres with TLS: one read, one write, and two passes of the cipher for each statement, all in the backend.

| Option | Verdict |
|---|---|
| Relay on the backend's processor | Not built. It keeps the four calls and two switches |
| Kernel TLS | Not built. The test machine's kernel lacks it, so it would need a fallback, and key updates would still be ours |
| rustls's `KernelConnection` | It updates keys, but cannot leave its process. The traffic secrets come from a `KeyLog` for each connection instead |
| **Traffic secrets to the library, with rustls's record ciphers** | Chosen |

**Measured** on a disposable fork at scale 5, four times in turn. The nodes were unoptimised, the library optimised, and 32 cores carried a load of 50 to 70.
So trust the server's processor time, and not the rates.

| | µs of processor for a select | Thousand selects a second, 16 clients | ms of processor to `COPY` 500,000 rows |
|---|---|---|---|
| Stock with TLS | 41, 39, 40, 43 | 249, 161, 172, 170 | 276, 226, 240, 283 |
| Relayed | 77, 67, 64, 77 | 123, 85, 115, 109 | 483, 406, 423, 543 |
| **Handed over** | 39, 53, 32, 34 | 143, 26, 202, 197 | 333, 353, 356, 293 |
| Silt without TLS | 30, 31, 27, 28 | 228, 113, 290, 223 | 273, 286, 310, 323 |

An earlier series, without processor times, was worse: 48, 42, 160 and 153 thousand, against 66 to 130 relayed and 192 to 263 on stock.
A later one, with stock at nice 8, gave 64, 56, 281 and 191, against 48 to 149 relayed and 132 to 262 on stock. A fork's Postgres has a sixth of the
ordinary share of processors, which probably explains the low figures under load.
Whether the rates reach 0.9 times stock's has to be seen on an idle machine. About half of what `COPY` still lacks is there without TLS too.

**What needed care.**

- *Two writers, one key.* The host sends the farewell and the closing alert. The library publishes its sequence number inside the
  section that the host's cut-off already excludes, and sends nothing outside it. So no nonce is used twice, and the answer to a key update waits for the next data, as RFC 8446 allows.
- *AWS-LC takes the first nonce that it sees for sequence number zero*, and checks later ones against it. A writer that begins in the middle first encrypts an empty record zero, and drops it.
- *rustls does not say whether it holds part of a record*, and extraction would lose that. The gateway follows the records' lengths, and relays a client whose bytes it has read too early.
- *A frozen host.* The gateway keeps a copy of the socket, which it does not watch, and shuts it down.

**Cost.** The library grows from 0.7 to 1.8 MB, and a clean build compiles AWS-LC once more, which took 34 s on a loaded machine. Key derivation uses two functions of `rustls::internal`, which
has no promise of stability. Its stable interface makes no key of 16 bytes, which AES-128 needs, so its version is pinned. A compute that is taken over knows its own sessions' traffic secrets, whose plain text it had anyway, and its clients' addresses.
