# KB2425: a wallet that signed nothing omitted the cause

**Found by** a model tester, with the command. Behind a captive portal or with a TLS failure, a first payment said only "no gateway has reported the account", and a tip asked for a confirmation. TypeScript showed a TLS failure as "fetch failed" or "TypeError".

**Cause.** The account read and the search for another device's payment dropped the gateways' errors. In Node.js, the reason of a failed `fetch` is only in its `cause`.

**Fix.** In both SDKs, the wallet keeps the first error of its latest read and search, and adds it to the messages that depend on them. The codes are the same.
TypeScript adds the code of the cause, such as `CERT_NOT_YET_VALID`, to each failed request. A browser discloses no cause.

**Tests.** `TestWalletThatSignsNothingNamesTheGatewayError`, and "KB2425" in `slow_link.test.js`.
