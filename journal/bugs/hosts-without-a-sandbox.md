# A host with neither namespaces nor Landlock served tenants

**Problem.** It fell back to seccomp alone, and said so in its status. A shell in a compute could then read all that its user could, which for an
unprivileged host includes the cluster's secrets.

**Fix.** That kind of sandbox is deleted, so the host's search for one fails, with the ways to get either. A flag to allow it was rejected:
an import already refuses such a kernel, and a cluster for one developer can be given hostile code as easily as any other.

**Cost.** Silt does not run in a container that forbids namespaces on a kernel before 5.13.

**Test.** `a_host_with_neither_namespaces_nor_landlock_refuses_to_start` hides both behind a seccomp filter.
