# KB44: a string becomes a guessable key

**Found by** a model tester. `Key.importSeed(atob(seed))` turned each character that is not a digit into 0, so 9 of 40 random seeds gave the key of the all-zero seed.

**Cause.** The SDK checked only `length`, and relied on TypeScript's types, which callers in plain JavaScript lack.

**Fix.** `importSeed` and `encodeAddress` take only a `Uint8Array`. The same mistake let `formatAmount(3.5)` return `3..5`, `parseAmount(350)` mean 350.00,
`formatRequest` and `formatPayment` print any value, and `deriveTestWallet("")` mean wallet 0. All now throw a `RangeError`.

**Cost.** An array of numbers worked as a seed and no longer does; the declared type never allowed it.

**Tests.** `clients/typescript/test/arguments.test.js` fails without the fix.
