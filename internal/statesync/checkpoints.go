package statesync

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

const (
	// checkpointGroupSize peers are asked at once while no peer is known to have the checkpoints.
	checkpointGroupSize = 16
	// checkpointTimeout is the time until the next group is asked, on a fast path. Later replies still count.
	checkpointTimeout = 2 * time.Second
	// On a slow path it is transferTimeFactor times the duration of a transfer, up to maxTransferTimeout.
	transferTimeFactor = 3
	maxTransferTimeout = time.Minute
)

// CheckpointFetcher downloads past checkpoints for an archive, from whichever validators have them.
type CheckpointFetcher struct {
	send      func([]protocol.Message)
	listPeers func() []membership.PeerID
	replies   chan checkpointReply
	// peers starts with the one that delivered the last checkpoint. Only FetchCheckpoint uses it.
	peers []protocol.ValidatorIndex
	// transferTime estimates how long a checkpoint takes to arrive. It is 0 after a search that found none.
	transferTime time.Duration
	// lateReplies holds the newest replies that have arrived after their search, for the next search with their key.
	lateReplies []checkpointReply
	// lastKey is the key of the last search.
	lastKey requestKey

	mutex sync.Mutex
	// awaited holds the time at which each open request was first sent. A request stays open after a failed search.
	awaited map[requestKey]map[protocol.ValidatorIndex]time.Time
}

type checkpointReply struct {
	message
	from         protocol.ValidatorIndex
	transferTime time.Duration
}

// NewCheckpointFetcher returns a fetcher that requests through send, which must not block. listPeers returns a new slice of the other members.
func NewCheckpointFetcher(listPeers func() []membership.PeerID, send func([]protocol.Message)) *CheckpointFetcher {
	return &CheckpointFetcher{send: send, listPeers: listPeers, replies: make(chan checkpointReply, checkpointGroupSize), awaited: map[requestKey]map[protocol.ValidatorIndex]time.Time{}}
}

// updatePeers draws a new order if the members have changed.
func (f *CheckpointFetcher) updatePeers() {
	peers := f.listPeers()
	if slices.Sort(peers); slices.Equal(peers, slices.Sorted(slices.Values(f.peers))) {
		return
	}
	rand.Shuffle(len(peers), func(first, second int) { peers[first], peers[second] = peers[second], peers[first] })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.peers = peers
	clear(f.awaited)
}

// HandleMessage queues a requested reply without blocking, and ignores any other message.
func (f *CheckpointFetcher) HandleMessage(from protocol.ValidatorIndex, encoded []byte) {
	reply, err := decodeMessage(encoded)
	if err != nil || reply.kind != kindCheckpoint {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if firstSentAt, isAwaited := f.awaited[reply.getKey()][from]; isAwaited {
		delete(f.awaited[reply.getKey()], from)
		select {
		case f.replies <- checkpointReply{message: reply, from: from, transferTime: time.Since(firstSentAt)}:
		default: // A later FetchCheckpoint asks this peer again.
		}
	}
}

// FetchCheckpoint asks each peer at most once for a part of a checkpoint, until isValid accepts a reply. Package archive defines the parts.
// It must not run concurrently with itself.
func (f *CheckpointFetcher) FetchCheckpoint(ctx context.Context, number uint64, part int, isValid func(encoded []byte) bool) (isFound bool) {
	f.updatePeers()
	request := message{kind: kindCheckpointRequest, number: number, chunkIndex: part}
	f.startSearch(request.getKey())
	defer func() {
		if isFound {
			f.closeRequests(request.getKey())
		}
	}()
	if f.takeLateReply(isValid) {
		return true
	}
	timeout := min(max(checkpointTimeout, transferTimeFactor*f.transferTime), maxTransferTimeout)
	for start, size := 0, 1; start < len(f.peers) && ctx.Err() == nil; start, size = start+size, checkpointGroupSize {
		askedAt := time.Now()
		if f.askGroup(ctx, slices.Clone(f.peers[start:min(start+size, len(f.peers))]), request, timeout, isValid) {
			if start > 0 { // Only the fastest of several peers raises the estimate, so the preferred one cannot extend its own timeout.
				f.transferTime = max(f.transferTime, time.Since(askedAt))
			}
			return true
		}
		if start > 0 && f.isGroupSilent(f.peers[start:min(start+size, len(f.peers))]) { // Its copies can be filling this validator's link.
			timeout = min(2*timeout, maxTransferTimeout)
		}
	}
	f.transferTime = 0
	return false
}

// CountReplies returns the number of peers that have answered the last FetchCheckpoint, if that has asked all.
func (f *CheckpointFetcher) CountReplies() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.peers) - len(f.awaited[f.lastKey])
}

// startSearch closes the requests that have had no reply within maxTransferTimeout.
func (f *CheckpointFetcher) startSearch(key requestKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.awaited, func(_ requestKey, requests map[protocol.ValidatorIndex]time.Time) bool {
		maps.DeleteFunc(requests, func(_ protocol.ValidatorIndex, firstSentAt time.Time) bool {
			return time.Since(firstSentAt) > maxTransferTimeout
		})
		return len(requests) == 0
	})
	if f.lastKey = key; f.awaited[key] == nil {
		f.awaited[key] = map[protocol.ValidatorIndex]time.Time{}
	}
}

// closeRequests drops the further replies to a search that has succeeded.
func (f *CheckpointFetcher) closeRequests(key requestKey) {
	f.mutex.Lock()
	delete(f.awaited, key)
	f.mutex.Unlock()
	f.removeLateReplies(key)
}

func (f *CheckpointFetcher) storeLateReply(reply checkpointReply) {
	if len(reply.payload) > 0 {
		f.lateReplies = append(slices.Delete(f.lateReplies, 0, max(len(f.lateReplies)+1-checkpointGroupSize, 0)), reply)
	}
}

// removeLateReplies returns the late replies with key, including those that are still queued.
func (f *CheckpointFetcher) removeLateReplies(key requestKey) (removed []checkpointReply) {
	for range len(f.replies) {
		f.storeLateReply(<-f.replies)
	}
	f.lateReplies = slices.DeleteFunc(f.lateReplies, func(reply checkpointReply) bool {
		if reply.getKey() == key {
			removed = append(removed, reply)
		}
		return reply.getKey() == key
	})
	return removed
}

// takeLateReply reports whether isValid accepts a reply to an earlier search. That search has failed, so the reply raises the estimate.
func (f *CheckpointFetcher) takeLateReply(isValid func([]byte) bool) bool {
	for _, reply := range f.removeLateReplies(f.lastKey) {
		if isValid(reply.payload) {
			f.transferTime = max(f.transferTime, reply.transferTime)
			f.preferPeer(reply.from)
			return true
		}
	}
	return false
}

// preferPeer moves peer to the start of f.peers, unless it has left since its reply.
func (f *CheckpointFetcher) preferPeer(peer protocol.ValidatorIndex) {
	if position := slices.Index(f.peers, peer); position >= 0 {
		f.peers[0], f.peers[position] = peer, f.peers[0]
	}
}

func (f *CheckpointFetcher) askGroup(ctx context.Context, group []protocol.ValidatorIndex, request message, duration time.Duration, isValid func([]byte) bool) (isFound bool) {
	f.mutex.Lock()
	for _, peer := range group {
		if _, isAwaited := f.awaited[f.lastKey][peer]; !isAwaited {
			f.awaited[f.lastKey][peer] = time.Now()
		}
	}
	f.mutex.Unlock()
	f.send([]protocol.Message{{To: slices.Clone(group), Payload: request.encode()}})
	for timeout := time.After(duration); len(group) > 0; {
		select {
		case reply := <-f.replies:
			if reply.getKey() != request.getKey() {
				f.storeLateReply(reply)
				continue
			}
			if len(reply.payload) > 0 && isValid(reply.payload) {
				f.transferTime = cmp.Or(f.transferTime, reply.transferTime)
				f.preferPeer(reply.from)
				return true
			}
			group = slices.DeleteFunc(group, func(peer protocol.ValidatorIndex) bool { return peer == reply.from })
		case <-timeout:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return false
}

func (f *CheckpointFetcher) isGroupSilent(group []protocol.ValidatorIndex) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !slices.ContainsFunc(group, func(peer protocol.ValidatorIndex) bool {
		_, isAwaited := f.awaited[f.lastKey][peer]
		return !isAwaited
	})
}
