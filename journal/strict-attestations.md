# Attestations that every verifier accepts

## Problem

Validators verify by ZIP-215, with the cofactor. WebCrypto checks the equation without it. A faulty attestor can add a
point of small order to its R: the gateway accepts the signature, and a browser rejects it. A gateway sends no spare
attestation, so one such signature voids the answer of an honest gateway.

Verifiers disagree only if the key or R is non-canonical, has small order, or has a torsion component. A gateway checks
about 80 attestation messages for a payment, so the cost per signature decides.

## Options

One core with AVX-512 IFMA, on a busy shared machine, one run each:
`go test ./internal/edverify -run none -bench 'PrimeOrder|VerifyAll'`.

| Option | us per signature, in a list of 1 / 8 / 64 | Verdict |
|---|---|---|
| ZIP-215 alone, as before | 16.3 / 6.9 / 2.5 | |
| Also multiply each R by the group order | + 40 / 50 / 39 | 16 times the cost of a long list. It remains for processors without AVX2 |
| Also a Tate pairing of each R, on the vector kernels | + 12.3 / 1.5 / 1.0 | Chosen |
| A batch equation without the cofactor | Not built | Torsion of order 2 passes half of the time |
| ZIP-215 in the SDK only | Not built | Free for the gateway, but released SDKs and other Ed25519 libraries would still fail |
| The attestor sends R/8 | Not built | 32 bytes and a second multiplication for each signer |

The field has fourth roots of unity but no eighth, so one pairing cannot test for a multiple of 8. The check first halves
the point through the 2-isogeny, with two square roots, and then takes a pairing of order 4. Two points of order 4
up to sign are candidates for the pairing. On 100 random points one matched the multiplication by the order every time,
and the other 91 times, so the test compares the two methods on over 4,000 encodings, with every torsion component.

Sharing a square root with the batch verifier's decompression would save one exponentiation of three. It was left out to
keep the verifier that consensus depends on unchanged.

## Result

With 40 real validators on loopback, 8 of them signing with a torsion component, the TypeScript client accepted all 70
answers to 50 payments (p50 240 ms, maximum 481 ms). The gateway treats such an attestor as a forger. A key is checked at its first
use, because a genesis that `genesis create` did not write can hold one with torsion.

Certificates still follow ZIP-215, because validators must agree on them and stored ones must stay valid. The TypeScript
SDK therefore retries a certificate's signature with a BigInt verifier when WebCrypto rejects it.

**Failed attempt for KB901.** One batch equation for all rejected signatures took 9 times the processor time of honest votes instead of 19, for 100 votes in one run each. Twice is the aim, and it needs a second verifier, so it was not kept.
A gateway cannot omit those votes either: if a fifth has signed them, the others of a bare quorum meet no threshold.
