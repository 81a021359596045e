# KB176: a slow state sync never ended

**Found by** a model tester as a lead; another model reproduced it on five validator processes. At 1 Mbit/s with an `image_interval` of 16, a download of 12 MB started six times in 300 s.
At the default interval, that takes a download of over about 4 minutes.

**Causes.** The peers pruned the image when they had two newer ones. And a validator that did finish was more than an interval behind again, so it asked for the next image.

**Fix.** A peer keeps an old image, and the bundles after it, while its chunks are requested. A slow client fetches from few peers, so it sends all of them a request for a chunk that does not exist, every 20 s.
After a state sync, the validator takes another image only if the logs are pruned. The same run is ready after 119 s and 14 MB.

**Failed attempt.** With the first cause alone fixed, the validator installed two images and had started a third after 300 s.

**Limit.** The disk cap comes first, and at most four images are kept. So faulty peers that request all images can limit a download to three or four intervals, instead of one or two.

A full disk cap does not shorten that, because older bundles go first. In a store at a hundredth of the peak load, wallets and cap, a requested image lasted 683 checkpoints under 3 GiB,
which was full at the first request, and all 1,608 of the run under the default of 8 GiB.

**Cost.** Up to two more images within the cap, and two small datagrams for each peer in 20 s.

**Tests.** `TestImageIsKeptWhileAPeerRequestsIt`, `TestLongDownloadKeepsItsImageAtEveryPeer`, `TestStateSyncIsFollowedByTheLog`.
