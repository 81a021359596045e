# KB221: `genesis create` ignored symbols in Windows-1252

**Found by** a model tester, also with both earlier releases. Balances files with € and £, `Balance (¢)` or `in £000` were accepted if Excel had saved them as plain CSV. The same text in UTF-8 was rejected.

**Cause.** The reader passed bytes that are not UTF-8 unchanged, so no check knew the symbols.

**Fix.** It decodes such bytes as Windows-1252. All seven files of the tester are now rejected. **Limit.** The symbols of other legacy encodings are still not recognized.

**Test.** `TestBytesThatAreNotUTF8AreReadAsWindows1252`.
