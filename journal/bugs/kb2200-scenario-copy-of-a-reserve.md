# KB2200: three scenarios ended in their first round

**Found by** a model, in `voltra-lab promises --long`. `combined` stopped after 32 s, because a reserve file "was copied or restored". `retail` and `combined-large` have the same step.

**Cause.** The dishonest rider signs a number twice with a copy of its reserve file. A copied file now signs nothing, and no test of CI runs those scenarios.

**Fix.** That rider calls `ConfirmMove` on the copy, as a dishonest owner can. The product is unchanged.

**Test.** The scenarios `retail` and `combined` then ran all their rounds.
