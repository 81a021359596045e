package attestation

import (
	"encoding/binary"
	"slices"
	"sync"

	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/sha256batch"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// MaxOutcomesPerMessage bounds Message.Outcomes.
	MaxOutcomesPerMessage = 32
	// Each further level halves the signatures of an attestor, and adds 32 bytes to every attestation that a terminal gets.
	maxSharedPathLength = 3
	maxMessagesPerRoot  = 1 << maxSharedPathLength

	// maxOutcomeSize includes the age, because an honest epoch takes at most 8 bytes.
	maxOutcomeSize          = len(payment.ID{}) + 1 + binary.MaxVarintLen64
	maxAttestationsOverhead = 4 + 32*maxSharedPathLength + len(payment.Signature{})
)

// Message is one message of an attestor. The Merkle tree of its outcomes is a subtree of the
// signed tree, which also covers other messages. The gateway rebuilds the subtree.
type Message struct {
	Outcomes []payment.Outcome
	// SharedPath leads from the subtree to the signed root, and SharedSides is its merkle.GetSides.
	SharedPath  [][32]byte
	SharedSides int
	Signature   payment.Signature
	// AgesMillis is empty, or holds for each outcome the time since the attestor has made the payment final, or 0. It is not signed.
	AgesMillis []uint16
}

// outcomeLeafSize is the size of the input of payment.HashOutcome: a zero byte, the ID, the status and the epoch.
const outcomeLeafSize = 1 + len(payment.ID{}) + 1 + 8

var (
	leafHasherPool = sync.Pool{New: func() any { return sha256batch.New(outcomeLeafSize) }}
	// A tree of MaxOutcomesPerMessage leaves, which is a power of 2, has under twice as many nodes.
	signerNodesPool = sync.Pool{New: func() any { return new([2 * MaxOutcomesPerMessage * maxMessagesPerRoot][32]byte) }}
)

// appendOutcomeTrees appends the tree of each group. The trees lie in nodes, or in new memory if that is nil.
func appendOutcomeTrees(trees []merkle.Tree, nodes [][32]byte, groups ...[]payment.Outcome) []merkle.Tree {
	if nodes == nil {
		nodeCount := 0
		for _, group := range groups {
			nodeCount += merkle.CountNodes(len(group))
		}
		nodes = make([][32]byte, nodeCount)
	}
	hasher := leafHasherPool.Get().(*sha256batch.Hasher)
	defer leafHasherPool.Put(hasher)
	for _, group := range groups {
		var tree merkle.Tree
		tree, nodes = merkle.NewTree(nodes, len(group))
		trees = append(trees, tree)
		for index := range group {
			outcome, input := &group[index], (*[outcomeLeafSize]byte)(hasher.QueueMessage(&tree.GetLeaves()[index]))
			*(*payment.ID)(input[1:]), input[1+len(outcome.ID)] = outcome.ID, byte(outcome.Status)
			binary.BigEndian.PutUint64(input[2+len(outcome.ID):], outcome.Epoch)
		}
	}
	hasher.FlushQueue()
	merkle.HashLevels(trees[len(trees)-len(groups):]...)
	return trees
}

func buildOutcomeTree(outcomes []payment.Outcome) merkle.Tree {
	return appendOutcomeTrees(nil, nil, outcomes)[0]
}

// chooseMessagesPerRoot limits the shared paths of all attestations in one reply to maxRequiredCount nodes.
// That keeps the reply of a large network within the initial congestion window of TCP.
func chooseMessagesPerRoot(faultyCount int) int {
	return 1 << min(maxRequiredCount/min(faultyCount+1, maxRequiredCount), maxSharedPathLength)
}

// SignMessages returns a message for each of 1 to maxMessagesPerRoot groups, all with one signature.
func SignMessages(network payment.NetworkID, keyring protocol.Keyring, groups [][]payment.Outcome) []Message {
	nodes := signerNodesPool.Get().(*[2 * MaxOutcomesPerMessage * maxMessagesPerRoot][32]byte)
	defer signerNodesPool.Put(nodes)
	var subtrees [maxMessagesPerRoot]merkle.Tree
	var subtreeRoots [maxMessagesPerRoot][32]byte
	for index, subtree := range appendOutcomeTrees(subtrees[:0], nodes[:], groups...) {
		subtreeRoots[index] = subtree.GetRoot()
	}
	tree := merkle.Build(subtreeRoots[:len(groups)])
	signature := keyring.Sign(payment.ComputeAttestationDigest(network, tree.GetRoot()))
	messages := make([]Message, len(groups))
	for index, group := range groups {
		messages[index] = Message{Outcomes: group, SharedPath: tree.GetPath(index), SharedSides: tree.GetSides(index), Signature: signature}
	}
	return messages
}

// EncodeSigned returns a message that attests 1 to 32 outcomes, with a signature of its own.
func EncodeSigned(network payment.NetworkID, keyring protocol.Keyring, outcomes []payment.Outcome) []byte {
	return SignMessages(network, keyring, [][]payment.Outcome{outcomes})[0].Encode()
}

// Encode returns the message.
func (a *Message) Encode() []byte {
	message := make([]byte, 0, maxAttestationsOverhead+len(a.Outcomes)*maxOutcomeSize)
	message = append(message, byte(wire.KindAttestations), byte(len(a.Outcomes)))
	for _, outcome := range a.Outcomes {
		message = wire.AppendUvarint(append(append(message, outcome.ID[:]...), byte(outcome.Status)), outcome.Epoch)
	}
	message = append(message, byte(len(a.SharedPath)), byte(a.SharedSides))
	for _, node := range a.SharedPath {
		message = append(message, node[:]...)
	}
	message = append(message, a.Signature[:]...)
	for _, ageMillis := range a.AgesMillis {
		message = binary.BigEndian.AppendUint16(message, ageMillis)
	}
	return message
}

// DecodeMessage is the inverse of Message.Encode. It does not verify the signature.
func DecodeMessage(message []byte) (decoded Message, err error) {
	err = decoded.decodeMessage(message)
	return decoded, err
}

// decodeMessage reuses the slices of a.
func (a *Message) decodeMessage(message []byte) error {
	reader := wire.NewReader(message[1:])
	a.Outcomes = append(a.Outcomes[:0], make([]payment.Outcome, reader.ReadInt(MaxOutcomesPerMessage))...)
	for index := range a.Outcomes {
		outcome := &a.Outcomes[index]
		reader.ReadInto(outcome.ID[:])
		outcome.Status, outcome.Epoch = payment.Status(reader.ReadUint8()), reader.ReadUvarint()
	}
	a.SharedPath = append(a.SharedPath[:0], make([][32]byte, reader.ReadInt(maxSharedPathLength))...)
	a.SharedSides = reader.ReadInt(1<<len(a.SharedPath) - 1)
	for index := range a.SharedPath {
		reader.ReadInto(a.SharedPath[index][:])
	}
	reader.ReadInto(a.Signature[:])
	if a.AgesMillis = a.AgesMillis[:0]; reader.CountRemaining() > 0 {
		for range a.Outcomes {
			var encoded [2]byte
			reader.ReadInto(encoded[:])
			a.AgesMillis = append(a.AgesMillis, binary.BigEndian.Uint16(encoded[:]))
		}
	}
	return reader.Finish()
}

// ComputeDigest returns what Signature must sign.
func (a *Message) ComputeDigest(network payment.NetworkID) protocol.Hash {
	return a.computeDigest(network, buildOutcomeTree(a.Outcomes))
}

func (a *Message) computeDigest(network payment.NetworkID, subtree merkle.Tree) protocol.Hash {
	// DecodeMessage has checked the range of SharedSides.
	root, _ := merkle.ComputeRoot(subtree.GetRoot(), a.SharedSides, 1<<len(a.SharedPath), a.SharedPath)
	return payment.ComputeAttestationDigest(network, root)
}

// buildAttestation joins the two paths of an outcome. A path of any tree is also a path of the
// complete tree of the same height, at the index whose bits are its sides. The path uses the start of nodes, if that has capacity.
func (a *Message) buildAttestation(nodes [][32]byte, signer protocol.ValidatorIndex, subtree merkle.Tree, leafIndex int) payment.Attestation {
	path := subtree.AppendPath(nodes[:0], leafIndex)
	sides := subtree.GetSides(leafIndex) | a.SharedSides<<len(path)
	path = append(path, a.SharedPath...)
	return payment.Attestation{
		Validator: signer, Epoch: a.Outcomes[leafIndex].Epoch,
		LeafIndex: uint16(sides), LeafCount: 1 << len(path), Path: slices.Clip(path), Signature: a.Signature,
	}
}
