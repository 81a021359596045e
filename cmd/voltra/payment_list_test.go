package main

import (
	"os"
	"regexp"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
)

// KB1501
func checkSavedList(f *payerFixture) {
	const uuid = "0f8fad5b-d9cb-469f-a165-70867728950e"
	writeList := func(references ...string) []string {
		content := "payee,amount,reference\n"
		for index, reference := range references {
			content += f.shop + "," + string(rune('1'+index)) + "," + reference + "\n"
		}
		require.NoError(f, os.WriteFile(f.getPath("list.csv"), []byte(content), 0o600))
		return []string{"payment", "send", "--csv", f.getPath("list.csv"), "--key", f.key}
	}
	f.requireOutput(cli.ExitSuccess, `"paid_count": 3`, writeList("15. Oktober 2027", "'INV-7", "'"+uuid)...)
	f.requireFailure(cli.ExitRefused, "3 of 3 rows", writeList("15-Okt-2027", "INV-7", uuid)...)
	f.requireFailure(cli.ExitRefused, "1 of 4 rows", writeList("15. Oktober 2027", "INV-7", "'"+uuid, "added")...)
	f.requireOutput(cli.ExitSuccess, `"paid_count": 1`, writeList("15. Oktober 2027", "'INV-7", "'"+uuid, "added")...)
	f.requireShopBalance(1000)

	next := writeList("15. Dezember 2027")
	confirmation := regexp.MustCompile(`(--confirm-new-list) (\w+)`).FindStringSubmatch(runVoltra(f.T, f.addNetworkFlags(next)...).stderr)[1:]
	f.requireOutput(cli.ExitSuccess, `"paid_count": 1`, append(next, confirmation...)...)
	f.requireOutput(cli.ExitSuccess, `"repeat_count": 1`, next...)
	f.requireOutput(cli.ExitRefused, codeListUnconfirmed, append(writeList("15-Dez-2027"), confirmation...)...)
	f.requireOutput(cli.ExitSuccess, `"paid_count": 1`, writeList(uuid)...)
	f.requireShopBalance(1200)
}
