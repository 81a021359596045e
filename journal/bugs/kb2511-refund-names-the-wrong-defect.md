# KB2511: `payment refund` named the wrong defect of a receipt or a statement

**Found by** a model tester, with damaged files. Each defect was reported as the unknown field "payment" or "address".

**Cause.** The command tried three decoders, and printed the error of the last one.

**Fix.** The names of the top-level fields select the error. Invalid JSON has its own.

**Test.** `TestRetailCommands/refund_with_the_key`.
