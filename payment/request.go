package payment

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
)

// RequestScheme is the URI scheme of a payment request.
const RequestScheme = "voltra"

// Request is what a shop asks a customer to pay.
type Request struct {
	Payee     Address
	Amount    uint64 // minor units
	Reference Reference
	ExpiresAt uint64 // Unix seconds
}

// FormatURI returns voltra:ADDRESS?amount=3.50&reference=HEX&expires_at=TIME.
func (r Request) FormatURI() string {
	return fmt.Sprintf("%s:%s?amount=%s&reference=%s&expires_at=%s",
		RequestScheme, r.Payee, FormatAmount(r.Amount), r.Reference, FormatTime(r.ExpiresAt))
}

// ParseRequest is the inverse of Request.FormatURI. Each parameter must occur once, and no other.
// It ignores surrounding white space, which a scanner can add.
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
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(names, name) {
			return request, &FieldError{name, errors.New("is an unknown field")}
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
	return request, nil
}
