//go:build !linux

package accountfile

import (
	"io"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
)

func copyToMemory(_ string, accounts genesis.Accounts, source io.Reader) (*ledger.GenesisAccounts, error) {
	content, err := io.ReadAll(source)
	if err != nil {
		return nil, err
	}
	return parseCache(content, accounts, func([]byte) {})
}

func findSharedCopy(string, genesis.Accounts) *ledger.GenesisAccounts { return nil }
