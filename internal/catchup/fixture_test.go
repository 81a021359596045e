package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
)

// fixture is the Downloader and the Server of validator 0. The test plays the other validators.
type fixture struct {
	t          testing.TB
	now        time.Time
	members    *membership.Configuration
	header     ledger.Header
	actions    protocol.Actions
	downloader *Downloader
	server     *Server
	// storedBundle is the content of every stored checkpoint.
	storedBundle []byte
	isFaulty     map[protocol.ValidatorIndex]bool
}

func newFixture(t testing.TB, network *genesis.Genesis, keyring protocol.Keyring) *fixture {
	history := membership.NewHistory(network)
	f := &fixture{t: t, now: time.UnixMilli(1_800_000_000_000), members: history.GetConfiguration(0), isFaulty: map[protocol.ValidatorIndex]bool{}}
	getHeader := func() *ledger.Header { return &f.header }
	f.downloader = NewDownloader(f.now, Config{
		Genesis: network, Membership: history, Members: f.members, GetKeyring: func(*membership.Configuration) protocol.Keyring { return keyring }, Actions: &f.actions, Random: rand.New(rand.NewPCG(1, 1)),
	}, Env{
		GetTime:             func() time.Time { return f.now },
		GetHeader:           getHeader,
		GetPermissions:      func() recovery.Permissions { return recovery.Permissions{CanStore: true} },
		IsFaulty:            func(peer protocol.ValidatorIndex) bool { return f.isFaulty[peer] },
		MarkFaulty:          func(peer protocol.ValidatorIndex) { f.isFaulty[peer] = true },
		IsApplying:          func() bool { return false },
		CountEpochBytes:     func() int { return 0 },
		OnCertificate:       func(uint64) {},
		OnPulledCertificate: func(time.Time, protocol.ValidatorIndex, *agreement.Certificate) {},
		OnBundle:            func(*checkpoint.Bundle, bool) {},
		RequestImage:        func() {},
	})
	f.server = NewServer(ServerConfig{Members: f.members, Actions: &f.actions, Egress: egress.NewScheduler()}, ServerEnv{
		GetHeader:             getHeader,
		GetHighestCertificate: f.downloader.GetHighestCertificate,
		GetCertificateMessage: f.downloader.GetCertificateMessage,
		ReadCheckpoint:        func(uint64) ([]byte, bool) { return f.storedBundle, true },
		IsSubscriber:          func(protocol.ValidatorIndex) bool { return false },
	})
	return f
}

// takeMessages completes all jobs, and returns the messages since its last call.
func (f *fixture) takeMessages() (messages []protocol.Message) {
	for ; len(f.actions.Jobs) > 0; f.actions.Jobs = f.actions.Jobs[1:] {
		f.actions.Jobs[0].Run()(f.now)
	}
	messages, f.actions.Messages = f.actions.Messages, nil
	return messages
}
