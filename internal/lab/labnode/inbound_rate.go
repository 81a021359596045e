package labnode

import (
	"time"

	"golang.org/x/time/rate"

	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/transport"
)

const (
	// An Ethernet frame carries up to framePayloadBytes of a stream, and adds frameOverheadBytes of headers.
	framePayloadBytes, frameOverheadBytes = 1448, 66
	// inboundBurstBytes exceeds the largest stream record.
	inboundBurstBytes = 256 << 10
)

// limitedLink implements transport.LimitedLink.
type limitedLink struct {
	*geography.Link
	limiter *rate.Limiter
}

// limitInboundRate returns link itself if megabitsPerSecond is 0.
func limitInboundRate(link *geography.Link, megabitsPerSecond float64) transport.Link {
	if megabitsPerSecond == 0 {
		return link
	}
	return limitedLink{link, rate.NewLimiter(rate.Limit(megabitsPerSecond*1e6/8), inboundBurstBytes)}
}

func (l limitedLink) ChargeInbound(byteCount int) time.Duration {
	return l.limiter.ReserveN(time.Now(), byteCount+max(byteCount/framePayloadBytes, 1)*frameOverheadBytes).Delay()
}
