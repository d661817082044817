# A sandbox could take one of the machine's TCP ports

**Problem.** A compute holds its clients' sockets. Once such a connection has ended, Linux lets the socket be bound again. The sandbox
could not listen or connect with it, but could keep a restarting node from its port.

**Fix.** `bind` succeeds and does nothing. It cannot fail, since Postgres binds a Unix socket, which the library replaces anyway. A filter cannot
see the address, and Landlock governs ports only from Linux 6.7. This also ends the taking of abstract Unix names.
At first Postgres then failed to start, since it missed the socket's file. It is now given an abstract name, for which it expects none.

**Test.** `a_hostile_program_reaches_nothing_outside` tries both.
