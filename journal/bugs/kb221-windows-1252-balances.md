# KB221: `genesis create` ignored symbols in Windows-1252

**Found by** a model tester, also with both earlier releases. Balances files with € and £, `Balance (¢)` or `in £000` were accepted if Excel had saved them as plain CSV. The same text in UTF-8 was rejected.

**Cause.** The reader passed bytes that are not UTF-8 unchanged, so no check knew the symbols.

**Fix.** It decodes such bytes as Windows-1252. All seven files of the tester are now rejected. 
**Cost.** A title such as `Balance (€)` in Mac Roman, Windows-1251 or ISO-8859-15 was accepted unchecked, and can now be rejected, as a model reviewer showed. Such a file must be saved as UTF-8.

**Test.** `TestBytesThatAreNotUTF8AreReadAsWindows1252`.
