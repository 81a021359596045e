# KB1519: Go rejects a request with `;` in an unknown parameter

**Found by** a model tester, with `label=Table;4`, which TypeScript accepts.

**Cause.** `url.ParseQuery` rejects a semicolon, and also a `%` that starts no escape.

**Fix.** Both stand for themselves, as `+` does and as in `URLSearchParams`.

**Test.** `TestUnknownParameterOfARequestIsIgnoredWhateverItsText`.
