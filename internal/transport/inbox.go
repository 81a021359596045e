package transport

import "sync"

const (
	maxInboxBatches = 2048
	maxInboxBytes   = 128 << 20
)

// Inbox occupancy, as a share of its limits, above which each kind of traffic is refused.
// A slow consumer therefore stops bulk transfers first and statuses last.
const (
	maxStreamOccupancy    = 0.125
	maxHeavyPeerOccupancy = 0.25 // peers that have used over an eighth of their burst
	maxOtherOccupancy     = 0.75
)

// inbox is the channel of Receive, with accounting of the bytes in it.
type inbox struct {
	batches chan []Received

	mutex sync.Mutex
	// batchSizes describes the datagram batches and, as negative sizes, the stream batches in the channel.
	batchSizes                 queue[int]
	datagramBytes, streamBytes int
}

func newInbox() *inbox { return &inbox{batches: make(chan []Received, maxInboxBatches)} }

// measureOccupancy returns the share of the limits that datagram traffic uses, and that all traffic uses.
// One stream message can be as large as half of the limit, and must not displace datagrams.
func (i *inbox) measureOccupancy() (datagrams, total float64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for i.batchSizes.countItems() > len(i.batches) {
		size := i.batchSizes.popItem()
		i.datagramBytes -= max(size, 0)
		i.streamBytes -= max(-size, 0)
	}
	batchShare := float64(i.batchSizes.countItems()) / maxInboxBatches
	return max(batchShare, float64(i.datagramBytes)/maxInboxBytes), max(batchShare, float64(i.datagramBytes+i.streamBytes)/maxInboxBytes)
}

// pushBatch reports whether the channel had capacity for batch.
func (i *inbox) pushBatch(batch []Received, isStreamed bool) bool {
	size := 0
	for _, message := range batch {
		size += max(len(message.Payload), minMessageCostBytes)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	select {
	case i.batches <- batch:
	default:
		return false
	}
	if isStreamed {
		i.streamBytes += size
		i.batchSizes.pushItem(-size)
	} else {
		i.datagramBytes += size
		i.batchSizes.pushItem(size)
	}
	return true
}
