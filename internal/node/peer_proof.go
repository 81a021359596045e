package node

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/changefile"
)

// admissionProofName is the file with a candidate's api.PeerProof from a join URL. Its own ledger has its keys only once it has caught up.
const admissionProofName = "admission.json"

// admissionProof is an api.PeerProof that proves this validator's keys by the header with number.
type admissionProof struct {
	*api.PeerProof
	number uint64
}

// ProvePeer implements api.Governance.
func (n *node) ProvePeer() (proof *api.PeerProof) {
	var number uint64
	n.readStore(func(store *storage.Store) {
		if n.storeKeys == nil {
			return
		}
		last := n.storeKeys.GetHeader()
		header, certificate, isKnown := store.GetCertifiedHeader(last.Number - 1)
		if image, isImage := store.ReadImageDescriptor(last.Number); isImage { // A ledger that was restored from it lacks the previous state.
			header, certificate, isKnown = last, image.NextCertificate, true
		}
		if !isKnown {
			return
		}
		if state, isFound := n.storeKeys.FindEncodedGovernance(header.GovernanceRoot); isFound {
			proof, number = &api.PeerProof{PeerID: n.Self, Header: header.Encode(), Certificate: certificate, State: state}, header.Number
		}
	})
	if admission := n.admission.Load(); admission != nil && number < admission.number {
		return admission.PeerProof
	}
	return proof
}

// keepAdmissionProof loads the proof of a key that has never had a seat, or asks transport.join_urls until it has stored one.
func (n *node) keepAdmissionProof(ctx context.Context) {
	directory, urls := n.options.Config.Storage.DataDirectory, n.options.Config.Transport.JoinURLs
	for number := range n.Membership.GetLatest().Number + 1 {
		if n.Membership.GetChange(number).Configuration.FindIndex(n.Self) >= 0 {
			return
		}
	}
	encoded, _ := os.ReadFile(filepath.Join(directory, changefile.DirectoryName, admissionProofName)) // A missing or damaged file is fetched again.
	admission, err := n.verifyAdmission(encoded)
	for delay := time.Duration(0); err != nil && len(urls) > 0 && n.Membership.GetLatest().FindIndex(n.Self) < 0; delay = joinInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if admission, err = n.fetchAdmission(ctx, urls[rand.IntN(len(urls))]); err != nil {
			n.logger.Debug("no proof of this validator's admission is stored yet", "error", err)
		}
	}
	if err == nil {
		n.admission.Store(admission)
	}
}

func (n *node) fetchAdmission(ctx context.Context, url string) (*admissionProof, error) {
	var encoded json.RawMessage
	if err := fetchJSON(ctx, strings.TrimSuffix(url, "/")+api.PeerProofPath, &encoded); err != nil {
		return nil, err
	}
	admission, err := n.verifyAdmission(encoded)
	if err != nil {
		return nil, err
	}
	return admission, changefile.WriteFile(n.options.Config.Storage.DataDirectory, admissionProofName, encoded)
}

// verifyAdmission takes the api.PeerProof of any validator, whose state must give this validator's key its peer ID.
func (i *Identity) verifyAdmission(encoded []byte) (*admissionProof, error) {
	proof := &api.PeerProof{}
	if err := json.Unmarshal(encoded, proof); err != nil {
		return nil, err
	}
	proof.PeerID = i.Self
	source, err := i.verifySource(proof)
	if err != nil {
		return nil, err
	} else if source.PublicKey != keyring.DerivePublicKey(i.Seed) {
		return nil, fmt.Errorf("checkpoint %d has another key for the peer ID %d", source.lastNumber-1, i.Self)
	}
	return &admissionProof{PeerProof: proof, number: source.lastNumber - 1}, nil
}
