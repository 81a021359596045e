# KB1526: nginx delays a stream, and openapi.json has no security scheme

**Found by** a model tester, on real processes. Behind nginx with its defaults, a payment arrived after 14 to 16 s. A generated client dropped the header `Authorization`.

**Cause.** nginx buffers responses, and OpenAPI ignores a parameter of that name.

**Fix.** The stream has `X-Accel-Buffering: no`, and the routes of an account declare a security scheme.

**Test.** `TestStreamSuitsASlowLinkAndAProxy`, `TestAccountRoutesDeclareASecurityScheme`.
