package main

import (
	"fmt"
	"strings"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/payment"
)

const maxSecretFileBytes = 1024

// createSecretFile writes the secret in hex and the request URI, each on one line.
func createSecretFile(path string, secret payment.Secret, request payment.Request) error {
	return atomicfile.Create(path, 0o600, fmt.Appendf(nil, "%x\n%s\n", secret[:], request.FormatURI()))
}

// readSecretFile returns a nil request if the file holds only the secret.
func readSecretFile(path string) (secret payment.Secret, request *payment.Request, err error) {
	content, err := inputfile.ReadText(path, maxSecretFileBytes)
	if err != nil {
		return secret, nil, err
	}
	digits, uri, hasRequest := strings.Cut(strings.TrimSpace(string(content)), "\n")
	if secret.UnmarshalText([]byte(strings.TrimSpace(digits))) != nil { // That error could quote a key.
		return secret, nil, fmt.Errorf("%s does not hold a secret of 64 hex digits", path)
	}
	if !hasRequest {
		return secret, nil, nil
	}
	parsed, err := payment.ParseRequest(uri)
	if err != nil {
		return secret, nil, fmt.Errorf("%s, line 2: %w", path, err)
	}
	return secret, &parsed, nil
}
