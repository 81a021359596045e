package payment

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// RequestScheme is the URI scheme of a payment request.
const RequestScheme = "voltra"

// requiredPrefix starts the name of each parameter that a wallet must not ignore if it does not know it.
const requiredPrefix = "req-"

const (
	// MaxRangedLifetime is the longest lifetime for which a request should have a LastEpoch.
	// MaxLifetimeEpochs last longer unless the rounds stall.
	MaxRangedLifetime = 6 * time.Minute
	// minEpochDuration is the length of an epoch while the rounds stall and checkpoints run back to back.
	minEpochDuration = 500 * time.Millisecond
	// checkpointLag covers the two live epochs, and the age of the newest checkpoint that a terminal knows.
	checkpointLag = 8
)

// ComputeLastEpoch returns the LastEpoch of a request that is made now, given the number of a checkpoint of the last seconds.
func ComputeLastEpoch(checkpoint uint64, lifetime time.Duration) uint64 {
	return checkpoint + min(checkpointLag+uint64(max(lifetime, 0)/minEpochDuration), MaxLifetimeEpochs)
}

// Request is what a shop asks a customer to pay.
type Request struct {
	Payee     Address
	Amount    uint64 // minor units
	Reference Reference
	ExpiresAt uint64 // Unix seconds
	// LastEpoch is 0, or the last epoch in which the request can be paid. The ledger then settles it once for each payer.
	LastEpoch uint64
}

// FormatURI returns voltra:ADDRESS?amount=3.50&reference=HEX&expires_at=TIME, followed by &last_epoch=NUMBER if there is one.
func (r Request) FormatURI() string {
	uri := fmt.Sprintf("%s:%s?amount=%s&reference=%s&expires_at=%s",
		RequestScheme, r.Payee, FormatAmount(r.Amount), r.Reference, FormatTime(r.ExpiresAt))
	if r.LastEpoch != 0 {
		uri += "&last_epoch=" + strconv.FormatUint(r.LastEpoch, 10)
	}
	return uri
}

// ParseRequest is the inverse of Request.FormatURI. Each known parameter must occur once. It ignores an unknown
// parameter unless its name starts with "req-". It also ignores surrounding white space, which a scanner can add.
func ParseRequest(uri string) (Request, error) {
	request, err := parseRequest(strings.TrimSpace(uri))
	if err != nil {
		return Request{}, fmt.Errorf("payment request: %w", err)
	}
	return request, nil
}

func parseRequest(uri string) (request Request, err error) {
	scheme, rest, _ := strings.Cut(uri, ":")
	if !strings.EqualFold(scheme, RequestScheme) {
		return request, fmt.Errorf("URI does not start with %q", RequestScheme+":")
	}
	address, query, _ := strings.Cut(rest, "?")
	if request.Payee, err = ParseAddress(address); err != nil {
		return request, &FieldError{"payee", err}
	}
	// RFC 3986 gives "+" no special meaning, and a time offset contains it.
	values, err := url.ParseQuery(strings.ReplaceAll(query, "+", "%2B"))
	if err != nil {
		return request, err
	}
	names := []string{"amount", "reference", "expires_at"}
	if values.Has("last_epoch") {
		names = append(names, "last_epoch")
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if strings.HasPrefix(name, requiredPrefix) {
			return request, &FieldError{name, errors.New("is an unknown field that a wallet must not ignore")}
		}
	}
	for _, name := range names {
		if count := len(values[name]); count != 1 {
			return request, &FieldError{name, fmt.Errorf("occurs %d times, expected once", count)}
		}
	}
	if request.Amount, err = ParseAmount(values.Get("amount")); err != nil {
		return request, err
	}
	if err = request.Reference.UnmarshalText([]byte(values.Get("reference"))); err != nil {
		return request, &FieldError{"reference", err}
	}
	if request.ExpiresAt, err = ParseTime(values.Get("expires_at")); err != nil {
		return request, &FieldError{"expires_at", err}
	}
	if values.Has("last_epoch") {
		if request.LastEpoch, err = parseDecimal(values.Get("last_epoch")); err == nil {
			err = validateLastEpoch(request.LastEpoch)
		}
		if err != nil {
			return request, &FieldError{"last_epoch", err}
		}
	}
	return request, nil
}
