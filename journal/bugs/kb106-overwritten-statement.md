# KB106: overlapping exports overwrote one file

A model tester ran two exports with the same `--output`. Both succeeded, and one statement was lost, because the command
checked the path at its start and renamed over it at its end.

It now creates the path exclusively just before the rename. A hard link would be atomic, but FAT file systems have none.
The cost is that a crash between the two steps leaves an empty file.

The test is `TestOverlappingExportsDoNotOverwriteTheOutput` in `cmd/voltra`.
