# Following the manual as a new user

The manual's commands were run as an ordinary user, from a fresh clone and from the package. The deployment used Debian 12
containers (systemd-nspawn), each with systemd, sshd and its own network namespace. Benchmarks were shortened.

| problem | cause | fix |
| --- | --- | --- |
| `scp -rp node-1 HOST:/etc/freshpipe` failed. | It needs root. As root, later copies belong to root with mode 0600, so the node would keep its previous tokens and only log a warning. | One `tar` pipe, run as the service user, for the first copy and all later ones. A metric and an alert report a failed reload. |
| With `/tmp` mounted `noexec`, a node started, then halted with code 70 at each restart. | Netty falls back to NIO and the JDK's TLS, but zstd has no fallback, and was loaded at its first use. In a new cluster that is the first seal, on all nodes at once. | zstd loads at start, with an error that names the remedy. The unit mounts its own tmpfs on `/tmp`. |
| `status` said that 0 of 60 partitions were healthy with index nodes. | It compared the 2 serving copies with the 3 replicas. | It compares them with the index nodes. |
| A source that had never reported gave a 57-year bound, and `status` showed nothing wrong. | Its age counts from the epoch. | The bound stays, since a `STALE` answer needs a number and no smaller one is proven. The error, `status` and the dashboard say that it has not reported. |
| Certificates would expire without notice. | The only warning was at start. | A metric and an alert. |
| The audit's commands failed with a broken pipe. | They used `JAVA_HOME`, which the launcher does not need. | They set it. |

A system call filter and further restrictions lowered the unit's exposure in `systemd-analyze security` from 4.9 to 1.7.
Under them, the node still had its `SCHED_BATCH` and nice 5 threads, and loaded epoll, BoringSSL and zstd.

Variants of a CSV file (74), a JSON Lines file (51) and a pipeline file (30), as spreadsheets and editors save them, were
imported and read back. None was misread, and each rejection named the line and the cause, except that a no-break space
after a YAML key is reported as a syntax error on the next line.
