# An offered login outlasted a rotation

**How it showed.** A fork's host and gateway were paused just after the fork was answered. Its password was rotated meanwhile. When they resumed, out of every
controller's reach, a client logged in with the old password and committed, in one try of five.

**Cause.** A controller offers a new fork's password and compute to a gateway, and relies on a rotation to stop or fence that compute. A fence only deposes a writer that has been
elected. This one had its orders to start and to admit clients waiting in its host's socket, and so won a term above the fence's. It would also have deposed a later, rightful writer.

**Fix.** The writer of a fork that is started as it is made asks for votes with `Intent::Continue { after: 0 }`. An acceptor refuses that once it has adopted any writer or fence,
and every majority includes one that has. Acceptors of release 0.3 know that intent, since a writer uses it to go on in a new term.

**Cost.** No message more. If something harmless has taken a term before that election, the start fails, and the first login wakes another compute.

**Test.** `control_plane/late_elections`.
