# KB122: connections with a large token are closed without an answer

**Found by** a model tester, on validator processes, in the unreleased fixes of [KB62](kb62-request-memory.md) and [KB121](kb121-retained-memory.md).
With one header of 8.4 KB, every HTTP/2 connection of an address after the 128th was closed.

**Cause.** Headers over 4 KiB reserved 256 KiB of a client's 32 MiB. After a field over 8 KiB, the idle connection kept that reservation, and a client never preempts its own.

**Fix.** A reservation ends when the server has read the block. A block of one frame that decodes to at most 16 KiB needs none: its buffers are of the order of the connection's own.
In four bursts on 1,000 connections, all 4,000 requests are now answered, instead of 512.

**Rejected.** Closing the client's oldest connection instead would still limit all clients together to 256 such connections.

**Cost.** Until the fix of KB121, only the connection limit bounded the buffers that a large field leaves.
A flood of 12 KB headers from 2,000 addresses peaks at 677 MiB instead of 562 MiB, in one run each.

**Tests.** `TestIdleConnectionsHoldNoHeaderMemory`, `TestHeadersOfOneFrameNeedNoHeaderMemory`.
