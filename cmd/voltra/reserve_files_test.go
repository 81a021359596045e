package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/payment"
)

func TestDenyListGrowsThroughALink(t *testing.T) {
	path := filepath.Join(t.TempDir(), "denied")
	listed, added := payment.Reserve{Owner: payment.Address{1}}.ComputeAddress(), payment.Reserve{Owner: payment.Address{2}}.ComputeAddress()
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+listed.String()+"\r\n"), 0o600))
	require.NoError(t, os.Symlink(path, path+".link"))
	require.NoError(t, extendDenyList(path+".link", []client.Capture{{Reserve: added, IsOwnerDishonest: true}, {}}))
	denied, err := readDenyList(path)
	require.NoError(t, err)
	require.Equal(t, map[payment.Address]bool{listed: true, added: true}, denied)
}

// KB2423
func TestReaderCommandRejectsAReusableRequest(t *testing.T) {
	request := payment.Request{Payee: payment.NewKey([32]byte{1}).GetAddress(), Amount: 200, Reference: payment.Reference{1}, IsReusable: true}
	command := newReserveVerifyCommand()
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs([]string{"VOUCHER", "--request", request.FormatURI(), "--log", filepath.Join(t.TempDir(), "log")})
	require.ErrorContains(t, command.Execute(), "--request is reusable")
}
