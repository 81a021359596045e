package main

func init() {
	mutations = append(mutations, []mutation{
		{"Wallet submits a payment that it signed for a shop", "../client/wallet_purchase.go", "", "if isHandedOver || entry.IsAbandoned ||", "if entry.IsAbandoned ||"},
		{"Wallet resubmits a declined payment", "../client/wallet_purchase.go", "", "entry.IsAbandoned || entry.IsDeclined ||", "entry.IsAbandoned ||"},
		{"Wallet replaces a payment that Send has waited for", "../client/wallet_purchase.go", "", "(p.isHandOver || p.replaceable", "(true || p.replaceable"},
		{"Wallet signs a cancelled request again", "../client/wallet_purchase.go", "", " && !entry.IsCancelledByPayer && ", " && "},
		{"Wallet cancels after one decline", "../client/notice.go", "", "count >= min(2, len(c.config.Gateways))", "count >= 1"},
		{"Wallet signs an unconfirmed sequence number", "../client/wallet_account.go", "", "case !w.isSequenceKnown:", "case true:"},
		{"Wallet accepts an older index", "walletlog/index.go", "", "x.generation < log.indexGeneration", "false"},
		{"Wallet accepts an older log", "walletlog/index.go", "", "x.generation > log.indexGeneration", "false"},
		{"Wallet accepts a stale page of the index", "walletlog/sale_list.go", "", "cmp.Or(err, checkDigest(transaction, encodedKey, nil))", "err"},
		{"Wallet drops a synced record", "walletlog/format.go", "", " || uint64(len(decoded.Records)) < decoded.syncedCount", ""},
	}...)
}
