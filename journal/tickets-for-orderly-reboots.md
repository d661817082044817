# A ticket lets an acceptor reboot without its peers

## The problem

An acceptor cannot tell from inside whether its disk is an old copy, so after every reboot it had to hear both other members. With one acceptor dead,
a planned reboot of a second stopped their branches until an operator vouched for it. Each new container counted as a reboot, since the boot witness is in `/dev/shm`.

## Options

| Option | Verdict |
|---|---|
| a flag on the disk that says "stopped cleanly" | a snapshot taken during that stop has the flag too, and those are the snapshots that people take |
| compare the disk with the catalog's mark | the mark lags a running disk by up to a second, so a copy from the stop passes after a short run |
| five members | 5/3 of the traffic, to cover a planned event |
| peers hold the ticket | the original could spend it at one peer, and the copy at the other |
| **the catalog holds a ticket that one start can spend, and peers can void it** | chosen |

## What the simple version missed

- **A start without the catalog.** Acceptors start on a peer's word while no controller answers. Such a start would count and leave the ticket valid, so a copy from the
  stop could spend it later. The first answer was to wait for the catalog, which [made commits depend on a controller](bugs/tickets-without-the-catalog.md). Now such a start leaves a durable mark on its peers.
- **Voiding it by epochs was built, and dropped.** With the catalog silent and all peers up, the start gave the ticket up and heard them in a later epoch. They were then to void
  every status of a copy in the ticket's epoch. But peers keep epochs only in memory. One that crashes, and hears the copy before a last commit of the original has
  reached the third member, would then vote with the copy. The simulation failed that design too, but the seed was not traced, and its oracle did not yet know of tickets.
- **Doubts must come along.** A suspect acceptor that stops in order is still suspect, and must remember its peers' epochs. The file holds the whole `Recovery`.
- **The epoch must change**, since peers take a lost uptime within one epoch for a resumed snapshot. That would also hide a real one, so a peer checks the uptime before a ticket is left.
- **A late repeat of the call that leaves a ticket** would renew a spent one. Tickets are therefore the disk's sequence, which only grows, and not random numbers.

## Cost

Two catalog writes and one confirmation for each restart, one sync on each peer, and nothing on a commit. A frozen peer delays a stop by a second.

## What cannot be had

Acceptor A stops while B and C run. Suppose that it could then count with B alone, while C and the catalog are silent. Put back its disk from that stop, and let it
meet only C and the catalog. Nothing that those three hold differs from an honest reboot during which B died. So one of the two must wait:

| What fails while A is stopped | If this one waits, it waits for |
|---|---|
| one peer, and A reboots | that peer, or an operator |
| one peer and all controllers | either of them, with no operator. Chosen |

A peer that was dead before the stop is no witness, so then both cases go on.
`nor_does_a_reboot_during_which_another_acceptor_dies` shows the wait, and is expected to fail.
