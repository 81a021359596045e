package processor

// The simulator replaces signatures with a hash, and computes a memoized result once for all validators.
// These wrappers charge each validator what a real one would compute.

import (
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// vrfVerificationCount single verifications take about as long as making or checking a VRF proof.
const vrfVerificationCount = 4

// WrapKeyring returns a Keyring whose calls count as those of Ed25519.
func (m *Meter) WrapKeyring(keyring protocol.Keyring) protocol.Keyring {
	return meteredKeyring{Keyring: keyring, meter: m}
}

type meteredKeyring struct {
	protocol.Keyring
	meter *Meter
}

// countVerifications takes the cheaper of single verifications and a group, as package edverify does.
func (m *Meter) countVerifications(count int) {
	if m.isCheckpointJob {
		count = m.scaleToQuorum(count)
	}
	if m.costs.ComputeTime(unitSingleVerification, count) <= m.costs.ComputeTime(unitVerificationGroup, 1)+m.costs.ComputeTime(unitGroupedVerification, count) {
		m.CountWork(unitSingleVerification, count)
	} else {
		m.CountWork(unitVerificationGroup, 1)
		m.CountWork(unitGroupedVerification, count)
	}
}

func (k meteredKeyring) Sign(digest protocol.Hash) payment.Signature {
	k.meter.CountWork(unitSigning, 1)
	return k.Keyring.Sign(digest)
}

func (k meteredKeyring) Verify(signatures ...protocol.SignedDigest) bool {
	k.meter.countVerifications(len(signatures))
	return k.Keyring.Verify(signatures...)
}

// VerifyStrictly is the method of keyring.Keyring that a gateway uses for attestations.
func (k meteredKeyring) VerifyStrictly(signatures ...protocol.SignedDigest) bool {
	k.meter.CountWork(unitStrictCheck, len(signatures))
	return k.Verify(signatures...)
}

func (k meteredKeyring) VerifyAggregate(signatures []protocol.SignedDigest, response *protocol.Response) bool {
	k.meter.countVerifications(len(signatures))
	return k.Keyring.VerifyAggregate(signatures, response)
}

func (k meteredKeyring) ProveVRF(input protocol.Hash) (protocol.VRFProof, protocol.Hash) {
	k.meter.CountWork(unitSingleVerification, vrfVerificationCount)
	return k.Keyring.ProveVRF(input)
}

func (k meteredKeyring) VerifyVRF(signer protocol.ValidatorIndex, input protocol.Hash, proof protocol.VRFProof) (protocol.Hash, bool) {
	k.meter.CountWork(unitSingleVerification, vrfVerificationCount)
	return k.Keyring.VerifyVRF(signer, input, proof)
}

// WrapCache returns a Cache that charges every load like the first. All validators must wrap the shared cache.
func (m *Meter) WrapCache(shared protocol.Cache) protocol.Cache {
	return meteredCache{shared: shared, meter: m}
}

type meteredCache struct {
	shared protocol.Cache
	meter  *Meter
}

type meteredResult struct {
	value any
	work  work
}

func (c meteredCache) Load(namespace string, key protocol.Hash, compute func() any) any {
	m := c.meter
	if m.isCheckpointJob { // The work differs by countVerifications, and must not depend on which validator was first.
		key[0] = ^key[0]
	}
	result := c.shared.Load(namespace, key, func() any {
		computed := &meteredResult{}
		shared := m.runSeparately(func() { computed.value = compute() })
		computed.work = shared.work
		clear(computed.work[:firstBenchmarkedUnit])
		m.current.realTime -= shared.realTime
		switch value := computed.value.(type) {
		case []byte:
			computed.work[unitDecodedByte] += len(value)
		case interface{ CountPayments() int }: // The first validator has also verified the other batches of its group.
			computed.work = work{unitBatchPayment: value.CountPayments()}
		case interface{ CountDecodedPayments() int }:
			computed.work[unitAdoptedPayment] += value.CountDecodedPayments()
		case interface{ GetProposalSize() int }:
			computed.work[unitProposalByte] += m.scaleToQuorum(value.GetProposalSize())
		}
		return computed
	}).(*meteredResult)
	m.current.work.addWork(&result.work)
	return result.value
}
