# The reproductions of all earlier bugs

Model testers have left 233 scripts, each of which shows one bug of 78884e1 or dce93572, nearly all on real processes. They are not in this repository.
232 ran at d43539fc, on cores that other programs shared, and 206 passed. The last needs 12 idle cores.
Another model ran the copies for KB49, KB50, KB1512 and KB1610 on the commits that had those bugs, and each showed its bug.

| Cases | Result | Explanation |
|---|---|---|
| KB1 (2), KB5, KB16 (3), KB30, KB85, KB86, KB740, KB1423, KB1435, KB1509 | The bug shows | Each is a [known issue](../docs/known-issues.md) |
| KB16, after `chown` | The bug shows, and the script's vouch then fails | That vouch now needs the original's checksum |
| KB1414 | Exit code 1 instead of 5 | The script copies the image without `membership`, which [the manual now names](bugs/kb1414-copied-image.md) |
| KB68, KB1428 | Failed once, and passed a second run on the same binary | Both measure a latency. The first run of KB68 had a p99 of up to 8.5 s, and that of KB1428 one refusal of 1,000 after 6.4 s. The shared cores are the likely cause |
| KB1600, with a changed digit | The script stops | The file now fails its checksum and signs nothing, which is the fix |
| KB1433 | Passes once `etcdctl` is installed | |
| KB36, KB37, KB38 | Ported copies pass | The faulty validator's harness needed one more argument |
| KB49 | A ported copy passes | The program of e5cc682 gets a genesis file of version 1 |
| KB50 | A ported copy passes | With its timeout of 2 s, the wallet signed nothing. The copy has 10 s |
| KB1512, with a malformed entry | A ported copy passes | `parsePayment` now rejects that entry, so the copy edits the parsed payment |
| KB1610 | A ported copy passes | The seal stops the dishonest rider, so the copy runs `reserve confirm-move` |
