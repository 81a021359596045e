# KB1433: a changed etcd password needed a restart

**Found** by a model tester on real processes. The validator stayed `register_unreachable` with the right password in its file.

**Cause.** It read the file once.

**Fix.** It reads the password and the TLS files for each connection, and so after each failed request.

**Test.** `TestEtcdWithTLSAndPassword`.
