# KB1814: an unreadable credential file kept a running validator from etcd

**Found** by a model reviewer, by reading the fix of KB1433.

**Cause.** Each connection read the password and the TLS files again, and failed if that failed.

**Fix.** The last credentials that loaded stay in use. If the request fails, its error also names the file.

**Test.** `TestEtcdWithTLSAndPassword`, which removes the password file before etcd restarts.
