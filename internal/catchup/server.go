package catchup

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

const (
	// Liars can order answers from every validator with requests of a few bytes. So the requests that no quota of a
	// single peer covers share a validator's part of a quota for the network.
	networkServedBytesPerSecond   = 256 << 20
	networkBackupBytesPerSecond   = 128 << 20
	networkUnleasedBytesPerSecond = 4 << 20
	// After an idle period, such a quota holds the bytes of servedBurstDuration, up to egress.MaxBurstBytes.
	servedBurstDuration = 16 * time.Second
	// minServedBytes is the charge for one request, and the least charge for one answer.
	minServedBytes = 32 << 10
	// requestLifetime is how long a request stays queued.
	requestLifetime = 11 * time.Second
	// repeatedBundleDelay is the least time between two copies of a bundle to one peer. An honest one waits for repeatInterval.
	repeatedBundleDelay = 500 * time.Millisecond
	// maxServedBytes is the largest message that a host delivers.
	maxServedBytes = 64 << 20
)

// ServerConfig holds the dependencies of a Server.
type ServerConfig struct {
	Members *membership.Configuration
	Self    protocol.ValidatorIndex
	Actions *protocol.Actions
	Egress  *egress.Scheduler
}

// ServerEnv holds the functions that a Server needs from the rest of the validator.
type ServerEnv struct {
	// GetHeader returns the header of the applied checkpoint.
	GetHeader             func() *ledger.Header
	GetHighestCertificate func() recovery.HighestCertificate
	GetCertificateMessage func() []byte
	// ReadCheckpoint is called inside jobs only.
	ReadCheckpoint func(number uint64) (bundle []byte, isStored bool)
	// IsSubscriber reports whether a peer has this validator in the sample of a live epoch.
	IsSubscriber func(protocol.ValidatorIndex) bool
}

// Server answers requests for certificates and stored checkpoints. It is not safe for concurrent use.
// It has separate queues for certificates, because the epochs advance only with them.
type Server struct {
	config     ServerConfig
	env        ServerEnv
	assignment assignment
	// certificates serves the subscribers, and the peers that this validator is a provider of. unleasedCertificates serves the others.
	certificates, unleasedCertificates *servingQueue
	// providedBundles serves peers within their quota. backupBundles serves them beyond it, and as a backup.
	providedBundles, backupBundles *servingQueue
	// lastBundles and usedBytes hold the latest bundle and the used quota of each peer that this validator is a provider of.
	lastBundles map[protocol.ValidatorIndex]servedBundle
	usedBytes   map[protocol.ValidatorIndex]int
}

type servedBundle struct {
	number   uint64
	servedAt time.Time
}

// servingQueue holds the checkpoint numbers that peers ask for while they catch up. See journal/safety-review.md.
type servingQueue = egress.Queue[uint64]

// NewServer returns a Server with full quotas.
func NewServer(config ServerConfig, env ServerEnv) *Server {
	newQueue := func(class egress.Class, networkBytesPerSecond int, lifetime time.Duration) *servingQueue {
		bytesPerSecond := egress.DivideNetworkQuota(networkBytesPerSecond, config.Members.CountBudgetedValidators())
		return egress.NewQueue[uint64](config.Egress, egress.QueueLimits{
			Class: class, RequestBytes: minServedBytes, MaxPeerRequests: bundleWindow + 1, Lifetime: lifetime,
			SharedQuota: egress.SharedQuota{BytesPerSecond: bytesPerSecond, BurstBytes: min(egress.MaxBurstBytes, bytesPerSecond*int(servedBurstDuration/time.Second))},
		})
	}
	return &Server{
		config: config, env: env, assignment: newAssignment(config.Members),
		certificates:         newQueue(egress.ClassRepair, networkServedBytesPerSecond, requestLifetime),
		unleasedCertificates: newQueue(egress.ClassCatchUp, networkUnleasedBytesPerSecond, requestLifetime),
		providedBundles:      newQueue(egress.ClassCatchUp, 0, bundleHedgeDelay), // The peer then asks another provider, so a later answer would be a second copy.
		backupBundles:        newQueue(egress.ClassCatchUp, networkBackupBytesPerSecond, requestLifetime),
		lastBundles:          map[protocol.ValidatorIndex]servedBundle{},
		usedBytes:            map[protocol.ValidatorIndex]int{},
	}
}

// HandleCertificateRequest queues a wire.KindCertificateRequest.
func (s *Server) HandleCertificateRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	if number := reader.ReadUvarint(); reader.Finish() != nil || number >= s.env.GetHighestCertificate().Number {
		return
	}
	queue := s.unleasedCertificates
	if s.env.IsSubscriber(from) || s.isProviderOf(from) {
		queue = s.certificates
	}
	// Requests arrive just after a tick. Only those that compete with others wait for the next one.
	if queue.AddRequest(now, from, 0, 0); queue.CountWaiting() == 1 {
		s.serveCertificates(now, queue)
	}
}

// HandleBundleRequest queues a wire.KindBundleRequest.
func (s *Server) HandleBundleRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message[1:])
	number := reader.ReadUvarint()
	if last := s.lastBundles[from]; reader.Finish() != nil || (number == last.number && now.Sub(last.servedAt).Abs() < repeatedBundleDelay) {
		return
	}
	switch isProvider := s.isProviderOf(from); {
	case isProvider && number <= s.env.GetHeader().Number && s.usedBytes[from] < providerBurstBytes:
		s.providedBundles.AddRequest(now, from, number, 0)
	case isProvider || s.isBackupOf(now, from):
		s.backupBundles.AddRequest(now, from, number, 0)
	default:
		s.backupBundles.IgnoreRequest(now, from)
	}
}

// HasRequests reports whether a request waits for a tick.
func (s *Server) HasRequests() bool {
	return s.certificates.CountWaiting()+s.unleasedCertificates.CountWaiting()+s.providedBundles.CountWaiting()+s.backupBundles.CountWaiting() > 0
}

// Tick answers the queued requests that the rates permit.
func (s *Server) Tick(now time.Time) {
	s.serveCertificates(now, s.certificates)
	s.serveCertificates(now, s.unleasedCertificates)
	s.serveBundle(now, s.providedBundles)
	s.serveBundle(now, s.backupBundles)
}

func (s *Server) serveCertificates(now time.Time, queue *servingQueue) {
	for peer, _, isFound := queue.TakeRequest(now); isFound; peer, _, isFound = queue.TakeRequest(now) {
		message := s.env.GetCertificateMessage()
		if queue.ChargeAnswer(now, len(message)); len(message) > 0 {
			s.config.Actions.Send(message, peer)
		}
	}
}

func (s *Server) serveBundle(now time.Time, queue *servingQueue) {
	if peer, number, isFound := queue.TakeRequest(now); isFound {
		header := wire.NewMessage(wire.KindBundle, number, s.env.GetHeader().Number)
		s.config.Actions.StartJob(protocol.JobService, func() protocol.Completion {
			bundle, _ := s.env.ReadCheckpoint(number) // An empty bundle tells the peer to ask another.
			if len(header)+len(bundle) > maxServedBytes {
				bundle = nil // The host would drop it, and the peer would never turn to an image.
			}
			message := append(header, bundle...)
			return func(now time.Time) {
				if size := len(message) - len(header); size > 0 {
					s.config.Actions.Send(wire.NewMessage(wire.KindBundleNotice, number, uint64(size)), peer)
				}
				s.config.Actions.Send(message, peer)
				if chargedBytes := queue.ChargeAnswer(now, len(message)); queue == s.providedBundles {
					s.usedBytes[peer] += chargedBytes
					s.lastBundles[peer] = servedBundle{number, now}
				}
				s.serveBundle(now, queue)
			}
		})
	}
}

func (s *Server) isProviderOf(peer protocol.ValidatorIndex) bool {
	_, isProvider := s.assignment.findProviderRank(s.config.Self, peer)
	return isProvider
}

// isBackupOf is true for every peer at a non-member, and while no certificates form, because the backups do not change then.
func (s *Server) isBackupOf(now time.Time, peer protocol.ValidatorIndex) bool {
	highest := s.env.GetHighestCertificate()
	backups := s.assignment.listBackups(peer, highest.Number)
	return int(s.config.Self) >= len(s.config.Members.Validators) || highest.IsSuccessorOverdue(now) || slices.Contains(backups[:], s.config.Self)
}

// RefillQuotas gives each peer one copy of an applied bundle, divided among its providers.
// It also sets the least upload, with which the providers together send one peer at least minCatchUpFactor times as much
// as the log grows, and a third of all peers as much as it grows.
func (s *Server) RefillQuotas(bundleBytes int) {
	const minCatchUpFactor = 2
	s.config.Egress.RecordRequiredBytes(max(bundleBytes/3, minCatchUpFactor*bundleBytes/max(len(s.assignment.offsets.Members), 1)))
	for peer, usedBytes := range s.usedBytes {
		s.usedBytes[peer] = max(0, usedBytes-max(bundleBytes, minServedBytes)/len(s.assignment.offsets.Members))
	}
}
