package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/imagefile"
)

const (
	// offerPeerCount is the number of peers that one discovery round asks.
	offerPeerCount = 24
	// offerTimeout ends the first discovery round. Each later one waits that much longer.
	offerTimeout   = time.Second
	maxEmptyRounds = 3
	// maxOfferBytes exceeds the descriptor of 10,000 validators and 3 billion accounts.
	maxOfferBytes = 8 << 20
	// maxInboxMessages is per peer, so that a flooding peer displaces only its own messages.
	maxInboxMessages = 2 * maxPeerRequests
)

// ErrNoImage reports that no peer offered a certified image above the stored checkpoint.
var ErrNoImage = errors.New("no peer offers a certified image above the stored checkpoint")

// ClientConfig holds the dependencies of a Client.
type ClientConfig struct {
	Store   *storage.Store
	Genesis *genesis.Genesis
	// Membership has the keys that certify images. The members of its latest configuration are asked first.
	Membership *membership.History
	Self       membership.PeerID
	// Sources are further peers, which are asked together with the retired validators.
	Sources []membership.Validator
	// Send must not block.
	Send func([]protocol.Message)
	// ReportProgress is optional. It is called on the goroutine of Run.
	ReportProgress func(Progress)
	Logger         *slog.Logger
}

// Progress describes the download of one image. StoredChunkCount includes the chunks that were kept from other images.
type Progress struct {
	Checkpoint                   uint64
	StoredChunkCount, ChunkCount int
	// BytesPerSecond is the rate of verified chunks since the previous report.
	BytesPerSecond int
}

func (p Progress) String() string {
	return fmt.Sprintf("%d of %d chunks of checkpoint %d, at %.1f MB/s", p.StoredChunkCount, p.ChunkCount, p.Checkpoint, float64(p.BytesPerSecond)/1e6)
}

// Client fetches one image. HandleMessage is safe for concurrent use with Run.
type Client struct {
	config ClientConfig
	inbox  *inbox
	// isBanned marks the peers that sent an invalid descriptor or chunk. Only Run uses it.
	isBanned []bool
	// owesOffer marks the peers whose offer is outstanding. On a slow link it arrives in a later round.
	owesOffer []bool
	// asksRetiredPeers is set after a round without an image, because a retired validator can have the only surviving disk.
	asksRetiredPeers bool
}

// target is a verified image.
type target struct {
	descriptor *imagefile.Descriptor
	manifest   *ledger.Manifest
	// holders offered this image or a newer one.
	holders []protocol.ValidatorIndex
}

// NewClient returns a client. No checkpoint may be appended to the store while it runs.
func NewClient(config ClientConfig) *Client {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.ReportProgress == nil {
		config.ReportProgress = func(Progress) {}
	}
	const count = membership.PeerIDCount
	return &Client{config: config, inbox: newInbox(count), isBanned: make([]bool, count), owesOffer: make([]bool, count)}
}

// HandleMessage queues a reply without blocking, and ignores any other message. It retains encoded.
func (c *Client) HandleMessage(from protocol.ValidatorIndex, encoded []byte) {
	reply, err := decodeMessage(encoded)
	isChunk := reply.kind == kindChunk && reply.chunkIndex != keepAliveChunkIndex
	if err == nil && (reply.kind == kindOffer && len(reply.payload) <= maxOfferBytes || isChunk && len(reply.payload) <= ledger.MaxChunkSize) {
		c.inbox.addReply(from, reply)
	}
}

// Run installs a certified image in the store, which the caller then reopens. It resumes the download
// of an earlier run if peers still offer that image. It returns ErrNoImage, an error of ctx, or a disk error.
func (c *Client) Run(ctx context.Context) error {
	for emptyRoundCount := 0; emptyRoundCount < maxEmptyRounds; {
		offers, err := c.collectOffers(ctx, time.Duration(emptyRoundCount+1)*offerTimeout)
		if err != nil {
			return err
		}
		selected := c.selectTarget(offers)
		if selected == nil {
			// A restore from an archive of format version 2 gives an image between the intervals. A faulty peer
			// can offer one too, so it gets a single attempt, and only if there is no other image.
			c.asksRetiredPeers = true
			if emptyRoundCount++; emptyRoundCount == maxEmptyRounds {
				selected = c.selectOffer(offers)
			}
		}
		if selected == nil {
			continue
		}
		clear(c.owesOffer) // Otherwise faulty peers could save up a majority of the offers.
		if err := c.fetchImage(ctx, selected); !errors.Is(err, errStalled) {
			return err
		}
		c.config.Logger.Warn("state sync is stalled; asking for other images", "checkpoint", selected.manifest.GetHeader().Number)
	}
	return ErrNoImage
}

func (c *Client) sendRequest(request message, peers ...protocol.ValidatorIndex) {
	c.config.Send([]protocol.Message{{To: peers, Payload: request.encode()}})
}

func (c *Client) banPeer(peer protocol.ValidatorIndex, cause error) {
	c.isBanned[peer] = true
	c.config.Logger.Warn("a peer sent invalid state sync data and is not asked again", "peer", peer, "cause", cause)
}

// shufflePeers returns the other validators that are not banned, in random order.
func (c *Client) shufflePeers() (peers []protocol.ValidatorIndex) {
	validators := c.config.Membership.GetLatest().Validators
	if c.asksRetiredPeers {
		validators = slices.Concat(validators, c.config.Membership.GetPrevious().Validators, c.config.Sources)
		slices.SortFunc(validators, func(a, b membership.Validator) int { return cmp.Compare(a.PeerID, b.PeerID) })
		validators = slices.CompactFunc(validators, func(a, b membership.Validator) bool { return a.PeerID == b.PeerID })
	}
	for _, index := range rand.Perm(len(validators)) {
		if peer := validators[index].PeerID; peer != c.config.Self && !c.isBanned[peer] {
			peers = append(peers, peer)
		}
	}
	return peers
}

// collectOffers returns at most one offer per asked peer, each of an image above the stored checkpoint. It returns
// early once three quarters of those peers have made such an offer, so a silent fifth costs no time.
func (c *Client) collectOffers(ctx context.Context, timeout time.Duration) (offers []received, err error) {
	storedNumber, peers := c.config.Store.GetStoredNumber(), c.shufflePeers()
	peers = peers[:min(len(peers), offerPeerCount)]
	c.sendRequest(message{kind: kindOfferRequest, number: storedNumber}, peers...)
	for _, peer := range peers {
		c.owesOffer[peer] = true
	}
	deadline := time.After(timeout)
	for len(offers) == 0 || 4*len(offers) < 3*len(peers) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-deadline:
			return offers, nil
		case reply := <-c.inbox.replies:
			c.inbox.releaseReply(reply)
			isRepeated := slices.ContainsFunc(offers, func(offer received) bool { return offer.from == reply.from })
			isExpected := slices.Contains(peers, reply.from) || c.owesOffer[reply.from] && !c.isBanned[reply.from]
			if reply.kind == kindOffer && reply.number > storedNumber && !isRepeated && isExpected {
				offers, c.owesOffer[reply.from] = append(offers, reply), false
			}
		}
	}
	return offers, nil
}

// selectTarget returns a verified image, or nil. Any checkpoint has a valid image, but honest validators write only those
// at multiples of the image interval.
func (c *Client) selectTarget(offers []received) *target {
	return c.selectOffer(slices.DeleteFunc(slices.Clone(offers), func(offer received) bool { return offer.number%uint64(c.config.Genesis.ImageInterval) != 0 }))
}

// selectOffer returns the first valid offer from a third of the way down from the newest one, or nil.
func (c *Client) selectOffer(offers []received) *target {
	slices.SortFunc(offers, func(a, b received) int { return cmp.Compare(b.number, a.number) })
	newest := slices.Clone(offers[:len(offers)/3])
	slices.Reverse(newest)
	for _, offer := range slices.Concat(offers[len(offers)/3:], newest) {
		selected, err := c.verifyOffer(offer.message)
		if errors.Is(err, imagefile.ErrUnknownConfiguration) { // The validator fetches no change during a state sync.
			continue
		} else if err != nil {
			c.banPeer(offer.from, err)
			continue
		}
		for _, other := range offers {
			if other.number >= offer.number {
				selected.holders = append(selected.holders, other.from)
			}
		}
		return selected
	}
	return nil
}

func (c *Client) verifyOffer(offer message) (*target, error) {
	descriptor, err := imagefile.DecodeDescriptor(offer.payload)
	if err != nil {
		return nil, err
	}
	manifest, err := c.config.Store.DecodeManifest(descriptor.Manifest)
	if err != nil {
		return nil, err
	}
	if number := manifest.GetHeader().Number; number != offer.number {
		return nil, fmt.Errorf("the offer of image %d holds snapshot %d", offer.number, number)
	}
	if err := descriptor.VerifyCertificates(c.config.Membership, manifest.GetHeader()); err != nil {
		return nil, err
	}
	return &target{descriptor: descriptor, manifest: manifest}, nil
}
