# KB1522: a follower reports no lasting failure while a gateway is down

**Found by** a model tester, on real processes. With an ended grant and one dead gateway, `statement follow` neither exited nor printed the 401.

**Cause.** Any other failure cleared the lasting failures of all gateways.

**Fix.** Both SDKs count them for each gateway. Two 401s in a row end the follower, unless another gateway has accepted the access since that archive began to deny it. While it keeps trying, it reports the causes to a callback, and the command to stderr.

**Cost.** A faulty archive that begins to deny the access while no other one delivers ends the follower with that error. A client cannot verify the denial, because the record of a replacement is found only with the new key.

**Test.** `TestFollowerReportsADeniedAccessWhileAGatewayIsDown`, `TestRefutedDenialEndsNoFollowerDuringAnOutage`, and `history.test.js`.
