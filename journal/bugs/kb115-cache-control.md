# KB115: a caching proxy serves old answers

**Found by** a model tester. Behind Varnish with its defaults, a balance was old, and `payment wait` missed a paid sale.

**Cause.** No response had `Cache-Control`, so the proxy chose a lifetime.

**Fix.** Every response has `Cache-Control: no-store`. The cost is that no proxy caches the genesis or a receipt.

**Test.** `TestNoResponseMayBeCached`.
