package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

// KB1530: the code has had more later payments than a gateway lists.
func TestSaleOfAPrintedCodeHasAReceiptAndARefund(t *testing.T) {
	b := startBackOffice(t)
	request := payment.Request{Payee: b.address, MinAmount: 1, Reference: payment.Reference{15: 1}, IsReusable: true}
	var ids []string
	for sequence := range uint64(2*payment.MaxSalePayments + 2) {
		sale := newTestPayment(sequence, backOfficeShop, 100+sequence)
		sale.Reference = request.Reference
		_, id, _ := b.finalizePayment(1, 0, sale)
		ids = append(ids, id.String())
	}
	uri, flags := request.FormatURI(), []string{"--gateway", b.urls[1], "--timeout", testTimeout.String()}
	for _, id := range []string{ids[0], ids[len(ids)-1]} {
		b.runCommand(0, append(flags, "receipt", "fetch", id, "--request", uri, "--output", b.getPath(id))...)
		content, err := os.ReadFile(b.getPath(id))
		require.NoError(t, err)
		require.Contains(t, string(content), deriveWalletKey(0).GetAddress().String(), "the payer")
	}
	require.Contains(t, b.runCommand(0, append(flags, "payment", "refund", uri, "--payment", ids[0], "--id", "1", "--key", b.getPath("key"))...).stdout, "1.00")
	request.MinAmount = 101
	b.runCommand(cli.ExitVerificationFailed, append(flags, "receipt", "fetch", ids[0], "--request", request.FormatURI())...)
}
