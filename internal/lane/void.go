package lane

import (
	"encoding/binary"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// maxVoidTailSize is what a void adds to the size of its target: the amount of 0, the authority, the proof and the R of a signature proof.
const maxVoidTailSize = 1 + 1 + len(payment.Void{}.Proof) + commitmentSize

// signatureProofFlag is set in the authority of a void with a signature proof. The R of that
// proof follows the proof of the authority, and its other 64 bytes replace the target's signature.
const signatureProofFlag = 0x80

// witnessedAuthority replaces payment.AuthorityUnpayable in the encoding of a void that has a Witness.
// payment.AuthorityReferenceKey has the same value, but always has signatureProofFlag.
const witnessedAuthority = 4

// Witness names the credits that a batcher held when it found the target of a void unpayable (R14).
// It takes the place of the proof, so only a batch carries it.
type Witness [32]byte

// GetWitness returns the witness of a void, if it has one.
func GetWitness(void *payment.Void) (witness Witness, isWitnessed bool) {
	witness = Witness(void.Proof[:])
	return witness, void.Authority == payment.AuthorityUnpayable && witness != Witness{}
}

// SetWitness requires a void with payment.AuthorityUnpayable.
func SetWitness(void *payment.Void, witness Witness) { copy(void.Proof[:], witness[:]) }

// Void is the authorization of the entry Batch.Payments[Index].
type Void struct {
	payment.Void
	TargetID payment.ID
	Index    int
}

// NewVoidEntry returns the entry of every void of target, without account indexes.
func NewVoidEntry(network payment.NetworkID, target *payment.Payment) Payment {
	return NewPayment(network, &payment.Signed{Payment: target.GetVoidEntry()})
}

// NewVoidTarget returns the target of void for the lookup of its accounts. It has no ID and no PayerHash.
func NewVoidTarget(void *payment.Void) *Payment {
	return &Payment{Signed: void.Target, PayerIndex: NoIndex, PayeeIndex: NoIndex, RequestID: void.Target.ComputeRequestID()}
}

// SealVoids is Seal for one or more valid voids. It names their accounts by key.
func SealVoids(network payment.NetworkID, keyring protocol.Keyring, header Header, voids []payment.Void) *Batch {
	batch := &Batch{}
	targets := make([]Payment, len(voids))
	for index := range voids {
		batch.Payments, targets[index].Signed = append(batch.Payments, NewVoidEntry(network, &voids[index].Target.Payment)), voids[index].Target
	}
	format := bodyFormat{baseExpiry: voids[0].Target.ExpiresAt, baseEpoch: findBaseEpoch(targets)}
	body := format.appendPrefix(nil)
	for index := range voids {
		void := &voids[index]
		marked := NewVoidTarget(void)
		if marked.Amount = 0; void.HasSignatureProof() {
			marked.Signature = payment.Signature(void.SignatureProof[commitmentSize:])
		}
		body = appendVoidTail(format.appendPayment(body, marked), void)
		batch.Voids = append(batch.Voids, Void{Void: *void, TargetID: void.Target.ComputeID(network), Index: index})
	}
	batch.Sealed = sealBody(network, keyring, header, body, len(voids))
	return batch
}

// appendVoidTail appends the target's amount as a uvarint, the authority as one byte, and the proof of that authority.
func appendVoidTail(body []byte, void *payment.Void) []byte {
	body = binary.AppendUvarint(body, void.Target.Amount)
	if witness, isWitnessed := GetWitness(void); isWitnessed {
		return append(append(body, witnessedAuthority), witness[:]...)
	}
	proof := void.Proof[:void.Authority.GetProofSize()]
	if void.HasSignatureProof() {
		return append(append(append(body, byte(void.Authority)|signatureProofFlag), proof...), void.SignatureProof[:commitmentSize]...)
	}
	return append(append(body, byte(void.Authority)), proof...)
}

// readVoidTail is the inverse of appendVoidTail. It clears signature, that of the target, if it is part of a signature proof.
func readVoidTail(reader *wire.Reader, index int, signature *payment.Signature) Void {
	void := Void{Index: index}
	void.Target.Amount, void.Authority = reader.ReadUvarint(), payment.Authority(reader.ReadUint8())
	if void.Authority&signatureProofFlag != 0 {
		void.Authority &^= signatureProofFlag
		reader.ReadInto(void.Proof[:void.Authority.GetProofSize()])
		reader.ReadInto(void.SignatureProof[:commitmentSize])
		copy(void.SignatureProof[commitmentSize:], signature[:])
		clear(signature[:])
		return void
	}
	proofSize := void.Authority.GetProofSize()
	if void.Authority == witnessedAuthority {
		void.Authority, proofSize = payment.AuthorityUnpayable, len(Witness{})
	}
	reader.ReadInto(void.Proof[:proofSize])
	return void
}

// takeTarget completes a result of readVoidTail with the fields of decoded, and turns decoded into the void's entry.
func (v *Void) takeTarget(network payment.NetworkID, decoded *Payment) error {
	amount := v.Target.Amount
	v.Target = decoded.Signed
	v.Target.Amount = amount
	v.TargetID = v.Target.ComputeID(network)
	decoded.Signed, decoded.PayeeIndex = payment.Signed{Payment: v.Target.GetVoidEntry()}, decoded.PayerIndex
	return v.ValidateStored()
}
