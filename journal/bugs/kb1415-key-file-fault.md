# A truncated or replaced key file ends a validator with SIGBUS

**Found by** models, in an audit and as testers.

**Causes.** A read of a mapped page beyond the end of `images/keys` is a fault that names no file. After the file was deleted and repaired, its later chunks were read through the mapping of the deleted one, which ends before them.

**Fix.** The read turns a fault into the panic that other damage causes, which has the path. A chunk is mapped from the inode that has the path now.

**Tests.** `TestTruncatedKeyMappingPanicsWithItsPath` and `TestChunkOfAReplacedKeyFileIsMappedFromTheNewFile`.
