package transport

import (
	"time"

	"voltra.dev/voltra/internal/wire"
)

// trafficClass separates the queues and rate limits of datagram traffic, most urgent first.
type trafficClass uint8

const (
	classStatus trafficClass = iota
	classOther
	classCount
)

func getTrafficClass(kind wire.Kind) trafficClass {
	if kind == wire.KindStatus {
		return classStatus
	}
	return classOther
}

// Limits of one outbox. A message counts as at least minMessageCostBytes.
const (
	maxOutboxBytes          = 8 << 20
	maxHandshakeOutboxBytes = 256 << 10 // while the peer has no session
	maxOutboxAge            = 2 * time.Second
)

type queuedMessage struct {
	payload   []byte
	queueTime time.Duration
}

// outbox holds the datagram messages of one class for one peer.
type outbox struct {
	messages    queue[queuedMessage]
	costBytes   int
	isScheduled bool
	// sentBytes is the part of the first message that earlier fragments carried.
	sentBytes int
	messageID uint16
}

func (o *outbox) pushMessage(message queuedMessage) {
	o.messages.pushItem(message)
	o.costBytes += max(len(message.payload), minMessageCostBytes)
}

func (o *outbox) popMessage() {
	o.costBytes -= max(len(o.messages.popItem().payload), minMessageCostBytes)
	o.sentBytes = 0
}

// dropExcess drops the oldest messages until the rest is within limitBytes and maxOutboxAge.
func (o *outbox) dropExcess(now time.Duration, limitBytes int) (droppedCount uint64) {
	for o.messages.countItems() > 0 && (o.costBytes > limitBytes || now-o.messages.peekItem().queueTime > maxOutboxAge) {
		o.popMessage()
		droppedCount++
	}
	return droppedCount
}

// appendFrames moves as much as fits into packet, which will hold at most datagramBytes with its tag.
// Only a message that exceeds an empty datagram is fragmented.
func (s *sender) appendFrames(packet []byte, source *outbox, datagramBytes int) []byte {
	for source.messages.countItems() > 0 {
		payload, freeBytes := source.messages.peekItem().payload, datagramBytes-tagBytes-len(packet)
		next := frame{data: payload, kind: wire.Kind(payload[0]), isFragment: source.sentBytes > 0 || len(payload) > GetMaxMessageBytes(datagramBytes)}
		if next.isFragment {
			size := min(len(payload)-source.sentBytes, freeBytes-FragmentOverheadBytes)
			if size <= 0 {
				break
			}
			if source.sentBytes == 0 {
				s.lastMessageID++
				source.messageID = s.lastMessageID
			}
			next.messageID, next.messageBytes, next.offset = source.messageID, len(payload), source.sentBytes
			next.data = payload[source.sentBytes:][:size]
		} else if len(payload)+FrameOverheadBytes > freeBytes {
			break
		}
		packet = appendFrame(packet, next)
		if source.sentBytes += len(next.data); source.sentBytes < len(payload) {
			break
		}
		s.counters.sent[next.kind].addMessage(len(payload))
		source.popMessage()
	}
	return packet
}
