# KB2301: one payment paid several resumed sales

**Found by** a model tester, on real processes. It is a regression of the fix of KB1505.
A customer's wallet signed one ranged request several times. The signatures behind a gap ended as unknown, and each left a stored start. After one proper payment, each resumed its sale and succeeded as a `duplicate`.

**Cause.** `payment submit --new-sale` stored its start by payment ID, so the report of the paying signature ended only its own sale.

**Fix.** The file's name has the request ID too, and a paid signature ends the open sales of all others. A lookup by an ID without a stored sale does not know the request, and ends none, so a `duplicate` in a resumed sale has the mark of a repeat.

The first version listed the directory for each payment of a batch. A second model tester measured 40 s instead of 0.5 s for 4,000 payments beside 10,000 files, so a command now lists it once.

**Tests.** `TestPaidRequestEndsTheOpenSalesOfItsOtherSignatures`, `TestDuplicateInAResumedSaleHasTheMarkOfARepeat`.
