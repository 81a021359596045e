package statesync

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage"
)

const (
	maxPeerRequests = 2
	// maxActivePeers bounds the parallel transfers, and so the TCP connections.
	maxActivePeers = 16
	// requestTimeout frees the position of a peer that stalls. Its reply is still accepted later.
	// A fetchWindow extends it, hedgeDelay and stallTimeout on a slow link.
	requestTimeout = 4 * time.Second
	// hedgeDelay is the age from which an idle peer is asked for a chunk that another peer owes.
	hedgeDelay = 500 * time.Millisecond
	// peerBackoff is the time for which a peer that stalled, or lacks the image, is not asked.
	peerBackoff = 5 * time.Second
	// stallTimeout without a new chunk ends the attempt.
	stallTimeout = 20 * time.Second
	// rareImageTimeout ends an attempt, in spite of new chunks, if more peers lack the image than can be faulty.
	// Its holders can all be faulty. The next attempt keeps the chunks if it selects the same image.
	rareImageTimeout = 10 * time.Second
	schedulePeriod   = 100 * time.Millisecond
	progressInterval = 5 * time.Second
	// A peer keeps an old image only while its chunks are requested. So every keepAliveInterval, all peers
	// get a request for keepAliveChunkIndex, which no image has.
	keepAliveInterval   = 20 * time.Second
	keepAliveChunkIndex = math.MaxInt32
)

var errStalled = errors.New("no peer delivers the missing chunks")

type chunkRequest struct {
	chunkIndex int
	sendTime   time.Time
}

type peerState struct {
	index       protocol.ValidatorIndex
	requests    []chunkRequest // oldest first
	backoffTime time.Time      // the peer is not asked before this time
	lacksImage  bool           // its last reply had no chunk
	// sendTimes holds, by chunk, the first unanswered request, also after its timeout.
	sendTimes map[int]time.Time
}

// fetcher downloads the chunks of one image.
type fetcher struct {
	*Client
	target   *target
	download *storage.Download
	// peers is in order of preference. A peer that fails moves to the end.
	peers []*peerState
	// requestTimes holds, for each missing chunk, the time of its latest open request, or zero.
	requestTimes []time.Time
	missing      []int  // ascending
	wasRequested []bool // by chunk
	window       fetchWindow
	progress     Progress
	// receivedBytes counts the chunks since the last report of progress.
	receivedBytes int
}

// fetchImage installs selected or a newer image. The complete chunks of keys come first, because they are valid for every
// later image. The other chunks are those of the image that is newest by then, which leaves the shortest log.
func (c *Client) fetchImage(ctx context.Context, selected *target) error {
	if selected.manifest.CountKeyChunks() > 0 {
		if err := c.runDownload(ctx, selected, true); err != nil {
			return err
		}
		offers, err := c.collectOffers(ctx, requestTimeout)
		if err != nil {
			return err
		}
		clear(c.owesOffer)
		if newer := c.selectTarget(offers); newer != nil && newer.manifest.GetHeader().Number > selected.manifest.GetHeader().Number {
			selected = newer
		}
	}
	return c.runDownload(ctx, selected, false)
}

// runDownload fetches the missing chunks and installs the image, or fetches only those of the key file.
func (c *Client) runDownload(ctx context.Context, selected *target, isKeysOnly bool) (err error) {
	number, chunkCount := selected.manifest.GetHeader().Number, selected.manifest.CountChunks()
	download, err := c.config.Store.BeginDownload(number, selected.descriptor)
	if err != nil {
		return err
	}
	f := &fetcher{Client: c, target: selected, download: download, requestTimes: make([]time.Time, chunkCount)}
	f.wasRequested, f.window.peerCount = make([]bool, chunkCount), initialActivePeers
	f.progress = Progress{Checkpoint: number, ChunkCount: chunkCount}
	for index := range chunkCount {
		if download.HasChunk(index) {
			f.progress.StoredChunkCount++
		} else if _, isKeyChunk := selected.manifest.FindKeyChunk(index); isKeyChunk || !isKeysOnly {
			f.missing = append(f.missing, index)
		}
	}
	others := slices.DeleteFunc(c.shufflePeers(), func(peer protocol.ValidatorIndex) bool { return slices.Contains(selected.holders, peer) })
	for _, peer := range slices.Concat(selected.holders, others) {
		f.peers = append(f.peers, &peerState{index: peer, sendTimes: map[int]time.Time{}})
	}
	c.config.Logger.Info("downloading an image", "checkpoint", number, "chunk_count", chunkCount, "missing_chunk_count", chunkCount-f.progress.StoredChunkCount, "is_keys_only", isKeysOnly)
	c.config.ReportProgress(f.progress)
	if err = f.fetchChunks(ctx); err == nil && !isKeysOnly {
		return download.Install()
	}
	if closeErr := download.Close(); closeErr != nil {
		return closeErr
	}
	return err
}

func (f *fetcher) fetchChunks(ctx context.Context) error {
	scheduleTicker, progressTicker := time.NewTicker(schedulePeriod), time.NewTicker(progressInterval)
	defer scheduleTicker.Stop()
	defer progressTicker.Stop()
	keepAliveTicker := time.NewTicker(keepAliveInterval)
	defer keepAliveTicker.Stop()
	startTime := time.Now()
	for progressTime := startTime; len(f.missing) > 0; {
		isStalled := time.Since(progressTime) > stallTimeout
		if isStalled && time.Since(progressTime) > 2*f.window.getRequestTimeout() || (isStalled || progressTime.Sub(startTime) > rareImageTimeout) && f.isImageRare() {
			return errStalled
		}
		// hedgeDelay paces the attempts if peers keep offering an image that they cannot read.
		if time.Since(progressTime) > hedgeDelay && f.isImagePruned() {
			return errStalled
		}
		f.expireRequests(time.Now())
		f.sendRequests(time.Now())
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-scheduleTicker.C:
		case <-keepAliveTicker.C:
			f.sendRequest(message{kind: kindChunkRequest, number: f.target.manifest.GetHeader().Number, chunkIndex: keepAliveChunkIndex}, f.shufflePeers()...)
		case <-progressTicker.C:
			f.progress.BytesPerSecond, f.receivedBytes = f.receivedBytes/int(progressInterval/time.Second), 0
			f.config.Logger.Info("state sync is in progress", "progress", f.progress.String())
			f.config.ReportProgress(f.progress)
		case reply := <-f.inbox.replies:
			f.inbox.releaseReply(reply)
			missingCount := len(f.missing)
			if err := f.handleReply(time.Now(), reply); err != nil {
				return err
			}
			if len(f.missing) < missingCount {
				progressTime = time.Now()
			}
		}
	}
	return nil
}

func (f *fetcher) isImageRare() bool {
	lackingCount := 0
	for _, peer := range f.peers {
		if peer.lacksImage {
			lackingCount++
		}
	}
	return lackingCount > f.config.Membership.GetLatest().Parameters.FaultyCount
}

// isImagePruned reports whether the image is rare, and every peer that offered it has since answered that it lacks it.
func (f *fetcher) isImagePruned() bool {
	return f.isImageRare() && !slices.ContainsFunc(f.peers, func(peer *peerState) bool {
		return !peer.lacksImage && !f.isBanned[peer.index] && slices.Contains(f.target.holders, peer.index)
	})
}

// demotePeer cancels the requests of the peer at position and moves it to the end of the order.
func (f *fetcher) demotePeer(now time.Time, position int) {
	peer := f.peers[position]
	for _, request := range peer.requests {
		if f.requestTimes[request.chunkIndex].Equal(request.sendTime) {
			f.requestTimes[request.chunkIndex] = time.Time{}
		}
	}
	peer.requests, peer.backoffTime = nil, now.Add(peerBackoff)
	f.peers = append(slices.Delete(f.peers, position, position+1), peer)
}

func (f *fetcher) expireRequests(now time.Time) {
	timeout := f.window.getRequestTimeout()
	for position := len(f.peers) - 1; position >= 0; position-- {
		if requests := f.peers[position].requests; len(requests) > 0 && now.Sub(requests[0].sendTime) > timeout {
			f.window.recordTimeout(now, requests[0].sendTime)
			f.demotePeer(now, position)
		}
	}
}

func (f *fetcher) sendRequests(now time.Time) {
	activeCount := 0
	for _, peer := range f.peers {
		if f.isBanned[peer.index] || now.Before(peer.backoffTime) {
			continue
		}
		if activeCount++; activeCount > f.window.peerCount {
			return
		}
		for len(peer.requests) < maxPeerRequests {
			chunkIndex, isFound := f.selectChunk(now, peer)
			if !isFound {
				break
			}
			f.requestTimes[chunkIndex], f.wasRequested[chunkIndex] = now, true
			peer.sendTimes[chunkIndex] = cmp.Or(peer.sendTimes[chunkIndex], now)
			peer.requests = append(peer.requests, chunkRequest{chunkIndex: chunkIndex, sendTime: now})
			f.sendRequest(message{kind: kindChunkRequest, number: f.target.manifest.GetHeader().Number, chunkIndex: chunkIndex}, peer.index)
		}
	}
}

// selectChunk returns a chunk that was never requested or else, for an idle peer, the one that is most overdue.
func (f *fetcher) selectChunk(now time.Time, peer *peerState) (chunkIndex int, isFound bool) {
	limit := now.Add(-f.window.getHedgeDelay())
	for _, candidate := range f.missing {
		if !f.wasRequested[candidate] {
			return candidate, true
		}
		if len(peer.requests) == 0 && f.requestTimes[candidate].Before(limit) {
			chunkIndex, isFound, limit = candidate, true, f.requestTimes[candidate]
		}
	}
	return chunkIndex, isFound
}

// handleReply returns only disk errors.
func (f *fetcher) handleReply(now time.Time, reply received) error {
	position := slices.IndexFunc(f.peers, func(peer *peerState) bool { return peer.index == reply.from })
	if position < 0 || f.isBanned[reply.from] || reply.kind != kindChunk || reply.number != f.target.manifest.GetHeader().Number {
		return nil
	}
	peer := f.peers[position]
	sendTime, wasAsked := peer.sendTimes[reply.chunkIndex]
	delete(peer.sendTimes, reply.chunkIndex)
	peer.lacksImage = len(reply.payload) == 0
	if len(reply.payload) == 0 {
		f.demotePeer(now, position)
		return nil
	}
	if missingPosition, isMissing := slices.BinarySearch(f.missing, reply.chunkIndex); isMissing {
		if err := f.target.manifest.VerifyChunk(reply.chunkIndex, reply.payload); err != nil {
			f.banPeer(reply.from, err)
			f.demotePeer(now, position)
			return nil
		}
		if err := f.download.AddChunk(reply.chunkIndex, reply.payload); err != nil {
			return err
		}
		f.missing = slices.Delete(f.missing, missingPosition, missingPosition+1)
		f.progress.StoredChunkCount++
		f.receivedBytes += len(reply.payload)
		if wasAsked {
			f.window.recordDelivery(now, sendTime)
		}
	}
	peer.requests = slices.DeleteFunc(peer.requests, func(request chunkRequest) bool { return request.chunkIndex == reply.chunkIndex })
	if wasAsked && now.Sub(sendTime) > requestTimeout { // Otherwise faulty peers could fill the window and extend their own timeouts.
		f.peers = append(slices.Delete(f.peers, position, position+1), peer)
	}
	return nil
}
