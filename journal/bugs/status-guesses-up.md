# `silt status` called nodes up of which it knew nothing

**Found by** a model's outside test of the clients and the API.

**Showed** in a local cluster with etcd down: a frozen acceptor turned from `down` to `up`, and no error was given.

**Cause.** The controller's error was dropped, and a process that exists counted as up.

**Fix.** Such a node is `unknown`, and the error is shown. The command still succeeds, since scripts need the processes and the URL just then.

**Test.** `the_status_calls_no_node_up_on_which_no_controller_reports`.
