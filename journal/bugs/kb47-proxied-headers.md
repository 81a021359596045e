# KB47: a validator erases the page's sales and key

**Found by** a model tester. One validator answered with `Clear-Site-Data: "storage"`, and the devnet page lost its sales and the shop's key.

**Cause.** The page's proxy passed all response headers at the page's origin. An informational response also removed the page's `Content-Security-Policy`.

**Fix.** The proxy passes four named headers and no informational response, and serves every body as `text/plain`.

**Test.** `TestValidatorSetsOnlyTheHeadersThatTheSDKReads` fails without the fix.
