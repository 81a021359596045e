# KB84: an empty archive on a full disk failed the start

A model tester found it. Below the reserve of free space the archive opened read-only, also if it had no database yet.
It now creates the database, which takes a few small files of the reserve, and pauses until space is free.

The test is `TestEmptyDirectoryOnFullDiskOpensAndResumes` in `internal/archive`.
