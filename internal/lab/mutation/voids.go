package main

func init() {
	mutations = append(mutations, []mutation{
		{"R14 a signature proof is not verified", "../payment/void.go", "lane", "items = append(items, (*edverify.SignatureProof)", "_ = append(items, (*edverify.SignatureProof)"},
		{"R14 a payer of small order has a signature proof", "edverify/knowledge.go", "", " || key.IsSmallOrder()", ""},
		{"R14 an unpayable void takes a signature proof", "../payment/void.go", "lane", "v.HasSignatureProof() && !v.Authority.isShop()", "false"},
		{"R14 a reference key signs nothing", "../payment/void.go", "lane", "if v.Authority == AuthorityReferenceKey {", "if false {"},
		{"R14 any key is the reference key", "../payment/void.go", "lane", " && !v.hasReferencePreimage(referenceKeyDomain)", " && false"},

		{"R6 a spend proof needs no receipt", "gateway/spend_proof.go", "", "if err == nil {", "if err == nil || true {"},
	}...)
}
