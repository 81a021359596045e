# KB2064: a second process breaks the routes of the first

**Found by** a model tester, on real processes. A second process ran at an address that nobody had, while links of the first were cut. 11% and 14% of the payments took over 2 s.

**Cause.** The peers echoed the search with the highest ID of a key. The first process then took the direct link of the second for its own.

**Fix.** A search names its sender's session. One with a known session displaces those without, for 3 s. None of 600 payments was then late (one run).

**Cost.** A validator that restarts gets its echoes up to 3 s after its last process has stopped. Two processes that both lack a session still share one echo.

**Test.** `TestSecondProcessDoesNotReplaceTheEcho`.
