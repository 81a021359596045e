package statement

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"voltra.dev/voltra/internal/limitedjson"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

const (
	// maxResponseBytes exceeds a full page, and a certificate of 10,000 validators in base64, as an EncryptedResponse.
	maxResponseBytes = 6 << 20
	// maxElementCount exceeds a full page whose payments each have their own checkpoint and a path of 32 hashes.
	maxElementCount = 64 * MaxPageSize
	requestTimeout  = 30 * time.Second
	// A request that gets status 429 or 503 is made up to maxAttempts times, retryDelay apart.
	maxAttempts = 10
	retryDelay  = time.Second

	archivePath = "/v1/archive"
)

// Source is an archive. Nothing that it returns is trusted.
type Source interface {
	// ListPayments returns the page that follows cursor, which is empty for the first page. It includes the voids and the proofs.
	ListPayments(ctx context.Context, address payment.Address, period Range, cursor string) (*Page, error)
	ProveBalance(ctx context.Context, address payment.Address, number uint64) (*BalanceProof, error)
}

// PeriodSource is a Source that also maps times to checkpoints.
type PeriodSource interface {
	Source
	GetCoverage(ctx context.Context) (*Coverage, error)
	// FindCheckpoint returns the covered checkpoint at which the checkpoint time reaches instant.
	FindCheckpoint(ctx context.Context, instant time.Time) (uint64, error)
}

// ResponseError is a response with a status other than 200.
type ResponseError struct {
	URL     string
	Problem payment.Problem
}

func newResponseError(location string, status int, body []byte) *ResponseError {
	failure := &ResponseError{URL: location}
	_ = json.Unmarshal(body, &failure.Problem) // a body that is not a problem document leaves only the status
	failure.Problem.Status = status
	return failure
}

// Error implements error.
func (e *ResponseError) Error() string {
	return fmt.Sprintf("GET %s: status %d, code %.64q: %.300q", e.URL, e.Problem.Status, e.Problem.Code, e.Problem.Detail)
}

// Client is the PeriodSource behind the HTTP API of a validator in archive mode.
type Client struct {
	baseURL    string
	httpClient *http.Client
	credential Credential
}

// NewClient returns a client of the validator at baseURL. The requests about an account need credential.
func NewClient(baseURL string, credential Credential) *Client {
	return &Client{baseURL: strings.TrimSuffix(baseURL, "/"), httpClient: http.DefaultClient, credential: credential}
}

// SetHTTPClient replaces the default HTTP client. Call it before the first request.
func (c *Client) SetHTTPClient(httpClient *http.Client) { c.httpClient = httpClient }

// GetCoverage returns the checkpoints that the archive covers.
func (c *Client) GetCoverage(ctx context.Context) (*Coverage, error) {
	return fetchJSON[Coverage](ctx, c, archivePath, nil)
}

// UpdateChain returns chain with the changes of the validators that the archive proves, and those proofs.
func (c *Client) UpdateChain(ctx context.Context, chain *trust.Chain) (*trust.Chain, [][]byte, error) {
	var fetchError error
	chain, updates, err := chain.FetchUpdates(func(previousNumber uint64) ([]byte, error) {
		response, err := fetchJSON[trust.UpdateResponse](ctx, c, trust.UpdatePath, url.Values{"after": {strconv.FormatUint(previousNumber, 10)}})
		if fetchError = err; err != nil {
			return nil, err
		}
		return response.Update, nil
	})
	if err != nil && fetchError == nil {
		err = newVerificationError("change of the validators: %w", err)
	}
	return chain, updates, err
}

// updateAnchor adds to anchor the changes of the validators that the archive proves.
func (c *Client) updateAnchor(ctx context.Context, anchor *trust.Anchor) error {
	_, updates, err := c.UpdateChain(ctx, anchor.Chain)
	for _, update := range updates {
		next, err := anchor.ApplyUpdate(time.Now(), update)
		if err != nil {
			return err
		}
		*anchor = next
	}
	return err
}

// ResolvePeriod is the function of that name for validators that can change during its wait. It adds those of the period to anchor.
func (c *Client) ResolvePeriod(ctx context.Context, anchor *trust.Anchor, address payment.Address, from, to Bound) (Period, error) {
	if err := c.updateAnchor(ctx, anchor); err != nil {
		return Period{}, err
	}
	for {
		chain := anchor.Chain
		period, err := ResolvePeriod(ctx, chain, c, address, from, to)
		if err != nil && !errors.Is(err, trust.ErrUnknownConfiguration) {
			return Period{}, err
		}
		if err := c.updateAnchor(ctx, anchor); err != nil {
			return Period{}, err
		}
		if err == nil || anchor.Chain == chain {
			return period, err
		}
	}
}

// FindCheckpoint implements PeriodSource.
func (c *Client) FindCheckpoint(ctx context.Context, instant time.Time) (uint64, error) {
	found, err := fetchJSON[CheckpointNumber](ctx, c, archivePath+"/checkpoints", url.Values{"time": {instant.UTC().Format(time.RFC3339Nano)}})
	if err != nil {
		return 0, err
	}
	return found.Number, nil
}

// ListPayments implements Source.
func (c *Client) ListPayments(ctx context.Context, address payment.Address, period Range, cursor string) (*Page, error) {
	return fetchValue(ctx, c, getAccountPath(address, "statement"), url.Values{
		"from": {strconv.FormatUint(period.FirstCheckpoint, 10)}, "to": {strconv.FormatUint(period.LastCheckpoint, 10)}, "cursor": {cursor},
	}, Authorization.decryptBytes, DecodeBinaryPage)
}

// FindPayments returns the first MaxPageSize payments with a reference, without proofs.
func (c *Client) FindPayments(ctx context.Context, address payment.Address, period Range, reference payment.Reference) (*Page, error) {
	return fetchJSON[Page](ctx, c, getAccountPath(address, "payments"), url.Values{
		"from": {strconv.FormatUint(period.FirstCheckpoint, 10)}, "to": {strconv.FormatUint(period.LastCheckpoint, 10)},
		"limit": {strconv.Itoa(MaxPageSize)}, "reference": {reference.String()},
	})
}

// ProveBalance implements Source.
func (c *Client) ProveBalance(ctx context.Context, address payment.Address, number uint64) (*BalanceProof, error) {
	return fetchJSON[BalanceProof](ctx, c, getAccountPath(address, "balances/"+formatInteger(number)), nil)
}

func getAccountPath(address payment.Address, route string) string {
	return archivePath + "/accounts/" + address.String() + "/" + route
}

func fetchJSON[T any](ctx context.Context, c *Client, path string, query url.Values) (*T, error) {
	return fetchValue(ctx, c, path, query, Authorization.DecryptResponse, func(body []byte) (*T, error) {
		result := new(T)
		return result, limitedjson.Unmarshal(body, result, maxElementCount)
	})
}

// decryptFunc returns the plaintext of the body of a response with status 200.
type decryptFunc func(Authorization, []byte) ([]byte, error)

func fetchValue[T any](ctx context.Context, c *Client, path string, query url.Values, decrypt decryptFunc, decode func([]byte) (*T, error)) (*T, error) {
	target := strings.TrimSuffix(path+"?"+query.Encode(), "?")
	location := c.baseURL + target
	for attempt := 1; ; attempt++ {
		status, body, err := c.fetchBody(ctx, target, decrypt)
		switch {
		case err != nil:
			return nil, err
		case status == http.StatusOK:
			result, err := decode(body)
			if err != nil {
				return nil, fmt.Errorf("GET %s: %w", location, err)
			}
			return result, nil
		case attempt == maxAttempts || status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable:
			return nil, newResponseError(location, status, body)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(retryDelay):
		}
	}
}

func (c *Client) sendRequest(ctx context.Context, target string) (response *http.Response, authorization Authorization, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.baseURL+target, nil)
	if err != nil {
		return nil, authorization, err
	}
	if strings.HasPrefix(target, archivePath+"/accounts/") && c.credential != nil {
		if authorization, err = c.credential(time.Now(), target); err != nil {
			return nil, authorization, err
		}
		request.Header.Set("Authorization", authorization.Header)
	}
	response, err = c.httpClient.Do(request)
	return response, authorization, err
}

func (c *Client) fetchBody(ctx context.Context, target string, decrypt decryptFunc) (status int, body []byte, err error) {
	ctx, timeout := startTransferTimeout(ctx)
	defer timeout.cancelTransfer()
	response, authorization, err := c.sendRequest(ctx, target)
	if err != nil {
		return 0, nil, err
	}
	body, err = io.ReadAll(io.LimitReader(io.TeeReader(response.Body, timeout), maxResponseBytes))
	if err == nil && response.StatusCode == http.StatusOK {
		body, err = decrypt(authorization, body)
	}
	return response.StatusCode, body, errors.Join(err, response.Body.Close())
}
