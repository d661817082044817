# Nodes talk over a small framing of our own

## The problem

A commit crosses from a FUSE thread to three acceptors and back, and a cold query makes one page
request after another. Earlier prototypes had measured a FUSE round trip at about 70 µs between
different cores and under 10 µs on one: waking an idle core costs more than the work. So the
transport was chosen by counting thread hand-offs.

## Options

- **gRPC (tonic).** A call passes to the connection's HTTP/2 task before any byte is written, and
  its reply comes back the same way. That is one more wake on each side, and a FUSE thread cannot
  send without entering the runtime.
- **tarpc.** Much the same shape as what we wanted, but it too sends through a dispatch task.
- **Length, checksum, `postcard`.** The sender writes to the socket on its own thread, and a task
  steps in only when the socket is full. Calls are a macro over that.

We took the third. This was reasoned from the designs; the other two were not built or timed.

## What it costs

About 700 lines that a library would have supplied, and no schema evolution: `postcard` has no
field names, so a changed message needs a new protocol version, and nodes of different versions
refuse each other. Users never see this transport; their API is HTTP and JSON.

## What we got wrong

Every connection first had `TCP_USER_TIMEOUT`, so that a healed partition would not be followed by
minutes of back-off. The kernel also applies it to a peer that is alive but not reading, and a
Postgres backend that waits for a lock in the middle of `COPY` is just that. Relayed sessions now do
without it.
