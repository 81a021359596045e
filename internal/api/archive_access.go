package api

import (
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

const (
	archiveAccountsPrefix = "/v1/archive/accounts/"
	readAccessScheme      = "read_access"
)

// ArchiveAccountInput names an account, and proves the right to read its history. huma reads only exported embedded types.
type ArchiveAccountInput struct {
	Address       string `path:"address" doc:"bech32m with the prefix vlt"`
	Authorization string `header:"Authorization" hidden:"true"`
	// target is the path and the query of the request.
	target string
}

// Resolve implements huma.Resolver.
func (i *ArchiveAccountInput) Resolve(ctx huma.Context) []error {
	location := ctx.URL()
	i.target = location.RequestURI()
	return nil
}

// encryptHistory is the huma.Transformer of the routes that take an ArchiveAccountInput.
func encryptHistory(ctx huma.Context, status string, body any) (any, error) {
	if status != "200" || !strings.HasPrefix(ctx.Operation().Path, archiveAccountsPrefix) {
		return body, nil
	}
	return statement.EncryptResponse(ctx.Header("Authorization"), body)
}

// describeReadAccess adds the Authorization header as a security scheme, because OpenAPI ignores a parameter of that name.
func describeReadAccess(document *huma.OpenAPI, operation *huma.Operation) {
	if !strings.HasPrefix(operation.Path, archiveAccountsPrefix) {
		return
	}
	operation.Security = []map[string][]string{{readAccessScheme: {}}}
	document.Components.SecuritySchemes = map[string]*huma.SecurityScheme{readAccessScheme: {
		Type: "apiKey", In: "header", Name: "Authorization",
		Description: "'Voltra EXPIRY.SIGNATURE.RESPONSE_KEY' by the account's key, 'Voltra-Grant' of a read grant, or 'Bearer TOKEN' of the archive's operator. " +
			"With the first two, a body with status 200 is encrypted, as the only field ciphertext",
	}}
}

// getNetworkTime returns the time of this machine less its measured lead over the checkpoints.
func (s *Server) getNetworkTime() time.Time {
	return time.Now().Add(-time.Duration(s.config.Backend.GetStatus().ClockOffsetMillis) * time.Millisecond)
}

// authorizeAccount returns the address of input if the request may read its history. The caller must pass checkAccess after each read.
func (s *Server) authorizeAccount(input *ArchiveAccountInput) (payment.Address, *problem) {
	address, err := payment.ParseAddress(input.Address)
	if err != nil {
		return address, newProblem(http.StatusBadRequest, codeMalformed, "%v", err)
	}
	return address, s.verifyAccess(address, func(account statement.Account, operatorToken string) error {
		err := statement.VerifyAuthorization(input.Authorization, input.target, account, operatorToken, s.getNetworkTime())
		// Without checkpoints, the measured lead outlasts a correction of the clock.
		if err != nil && statement.VerifyAuthorization(input.Authorization, input.target, account, operatorToken, time.Now()) == nil {
			return nil
		}
		return err
	})
}

// checkAccess fails if the key of an authorized request has been replaced since, or its grant has expired.
// It follows a read, so that the result is from no checkpoint after that.
func (s *Server) checkAccess(address payment.Address, authorization string) *problem {
	return s.verifyAccess(address, func(account statement.Account, operatorToken string) error {
		return statement.CheckAccess(authorization, account, operatorToken, s.getNetworkTime())
	})
}

func (s *Server) verifyAccess(address payment.Address, verify func(account statement.Account, operatorToken string) error) *problem {
	s.archive.mutex.RLock()
	defer s.archive.mutex.RUnlock()
	if s.archive.archive == nil {
		return s.getNoArchiveProblem()
	}
	if err := s.archive.archive.CheckAvailable(); err != nil { // The token is not loaded before the archive is open.
		return newArchiveUnavailableProblem(err)
	}
	isSigner, err := s.archive.archive.NewSignerCheck(address)
	if err != nil {
		return newArchiveUnavailableProblem(err)
	}
	if err := verify(statement.Account{Network: s.config.NetworkID, Address: address, IsSigner: isSigner}, s.archive.operatorToken); err != nil {
		failure := newProblem(http.StatusUnauthorized, "unauthorized", "%v", err)
		failure.header = http.Header{"Www-Authenticate": {"Voltra, Voltra-Grant, Bearer"}}
		return failure
	}
	return nil
}

// hasPresentSigners reports whether no key of a submission has been replaced in the archive's newest snapshot. void can be nil.
func (s *Server) hasPresentSigners(submitted *lane.Payment, void *payment.Void) bool {
	isSigner := func(account, key payment.Address) bool {
		s.archive.mutex.RLock()
		defer s.archive.mutex.RUnlock()
		if s.archive.archive == nil {
			return false
		}
		checkKey, err := s.archive.archive.NewSignerCheck(account)
		return err == nil && checkKey(key)
	}
	return isSigner(submitted.GetAuthorizer(), submitted.GetSigner()) &&
		(void == nil || void.Authority != payment.AuthorityPayee || isSigner(submitted.Payee, submitted.GetPayeeSigner()))
}
