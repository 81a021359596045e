package main

func init() {
	mutations = append(mutations,
		mutation{"R14 a follow-up submits a cancelled payment", "api/submissions.go", "", "IsFollowUp: true,", ""},
		mutation{"R14 a gateway admits the payment of a follow-up", "gateway/gateway.go", "", " || submission.IsFollowUp", ""},
	)
}
