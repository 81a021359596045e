package payment

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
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
	Amount    uint64 // minor units; 0 if the payer must choose it
	Reference Reference
	ExpiresAt uint64 // Unix seconds
	// LastEpoch is 0, or the last epoch in which the request can be paid. The ledger then settles it once for each payer.
	LastEpoch uint64
	// MinAmount, unless it is 0, lets the payer set Amount to any value from it on, as for a tip.
	MinAmount uint64
	// IsReusable makes each payment a further purchase, as with a printed code. The URI then has no ExpiresAt and no LastEpoch.
	IsReusable bool
}

// requestParameters are the known parameters of a URI, in their order.
var requestParameters = []string{"amount", "min_amount", "reference", "expires_at", "last_epoch", "reusable"}

// listParameters returns the values that FormatURI writes.
func (r Request) listParameters() map[string]string {
	values := map[string]string{"reference": r.Reference.String()}
	if r.Amount != 0 || r.MinAmount == 0 {
		values["amount"] = FormatAmount(r.Amount)
	}
	if r.MinAmount != 0 {
		values["min_amount"] = FormatAmount(r.MinAmount)
	}
	if r.IsReusable {
		values["reusable"] = "true"
	} else if values["expires_at"] = FormatTime(r.ExpiresAt); r.LastEpoch != 0 {
		values["last_epoch"] = strconv.FormatUint(r.LastEpoch, 10)
	}
	return values
}

// FormatURI returns voltra:ADDRESS?amount=3.50&reference=HEX&expires_at=TIME, with the further parameters that r needs.
func (r Request) FormatURI() string {
	values, pairs := r.listParameters(), []string{}
	for _, name := range requestParameters {
		if value, isSet := values[name]; isSet {
			pairs = append(pairs, name+"="+value)
		}
	}
	return fmt.Sprintf("%s:%s?%s", RequestScheme, r.Payee, strings.Join(pairs, "&"))
}

// FormatURIWith is FormatURI with optional fields, such as a label, which wallets ignore unless they know them. No payment holds them.
func (r Request) FormatURIWith(fields map[string]string) (string, error) {
	uri := r.FormatURI()
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if !isOptionalField(name) {
			return "", fmt.Errorf("%q is not the name of an optional field", name)
		}
		uri += "&" + escapeParameter(name) + "=" + escapeParameter(fields[name])
	}
	return uri, nil
}

func escapeParameter(text string) string {
	return strings.ReplaceAll(url.QueryEscape(text), "+", "%20")
}

// CheckAmount returns an error if the payer has yet to choose Amount, or has chosen less than MinAmount.
func (r Request) CheckAmount() error {
	if r.Amount < r.MinAmount {
		return &FieldError{"amount", fmt.Errorf("is %s, expected the payer's choice of at least %s", FormatAmount(r.Amount), FormatAmount(r.MinAmount))}
	}
	return nil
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

// queryLiterals matches an escape, or a character that stands for itself in a request and not for url.ParseQuery.
// RFC 3986 gives "+" and ";" no special meaning, and a time offset contains "+".
var queryLiterals = regexp.MustCompile(`%[[:xdigit:]]{2}|[%+;]`)

func parseQuery(query string) (url.Values, error) {
	return url.ParseQuery(queryLiterals.ReplaceAllStringFunc(query, func(match string) string {
		if len(match) > 1 {
			return match
		}
		return url.QueryEscape(match)
	}))
}

// ParseOptionalFields returns the fields that FormatURIWith has added to uri. Of a repeated field, it returns the first value.
func ParseOptionalFields(uri string) (map[string]string, error) {
	_, query, _ := strings.Cut(strings.TrimSpace(uri), "?")
	values, err := parseQuery(query)
	fields := map[string]string{}
	for name := range values {
		if isOptionalField(name) {
			fields[name] = values.Get(name)
		}
	}
	return fields, err
}

func isOptionalField(name string) bool {
	return name != "" && !slices.Contains(requestParameters, name) && !strings.HasPrefix(name, requiredPrefix)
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
	values, err := parseQuery(query)
	if err != nil {
		return request, err
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if strings.HasPrefix(name, requiredPrefix) {
			return request, &FieldError{name, errors.New("is an unknown field that a wallet must not ignore")}
		}
	}
	for _, name := range requestParameters {
		if values.Has(name) {
			if err := request.setParameter(name, values.Get(name)); err != nil {
				return request, err
			}
		}
	}
	expected := request.listParameters()
	for _, name := range requestParameters {
		if _, isExpected := expected[name]; isExpected && len(values[name]) != 1 {
			return request, &FieldError{name, fmt.Errorf("occurs %d times, expected once", len(values[name]))}
		} else if !isExpected && values.Has(name) {
			return request, &FieldError{name, errors.New("is not allowed in a reusable request")}
		}
	}
	if request.Amount != 0 {
		err = request.CheckAmount()
	}
	return request, err
}

func (r *Request) setParameter(name, value string) (err error) {
	switch name {
	case "amount":
		r.Amount, err = ParseAmount(value)
		return err
	case "min_amount":
		r.MinAmount, err = ParseAmount(value)
	case "reference":
		err = r.Reference.UnmarshalText([]byte(value))
	case "expires_at":
		r.ExpiresAt, err = ParseTime(value)
	case "last_epoch":
		if r.LastEpoch, err = parseDecimal(value); err == nil {
			err = validateLastEpoch(r.LastEpoch)
		}
	case "reusable":
		if r.IsReusable = value == "true"; !r.IsReusable {
			err = fmt.Errorf("is %.32q, expected true", value)
		}
	}
	if err != nil {
		return &FieldError{name, err}
	}
	return nil
}
