# KB276: `genesis create` accepted a file with zeroed bytes

**Found by** a model tester's file, with the command. **Fixed.**

**Symptom.** The end of a balances file was zeros, as after a power loss or an interrupted copy. The last balance lost its later digits, and the remaining accounts were absent.

**Cause.** Control characters are trimmed from each value, and other columns are ignored.

**Fix.** A row with a NUL byte is an error, in every CSV file. A field of one NUL is exempt, because a model reviewer noted that databases export an empty text so.

**Cost.** A complete file that ends with NUL bytes is refused too.

**Test.** `TestZeroedBytesAreRejected`.
