package payment

import "time"

// Account is the body of GET /v1/accounts/{address}. It counts final payments only.
type Account struct {
	Balance      uint64 `json:"balance,string" doc:"Minor units"`
	NextSequence uint64 `json:"next_sequence,string"`
}

// Checkpoint is the body of GET /v1/checkpoints/{number}.
type Checkpoint struct {
	Number       uint64    `json:"number"`
	Cutoff       time.Time `json:"cutoff"`
	SnapshotRoot Hash      `json:"snapshot_root"`
	TotalSupply  uint64    `json:"total_supply,string" doc:"Minor units"`
}

// AccountProof is the body of GET /v1/accounts/{address}/proof.
type AccountProof struct {
	Checkpoint        uint64 `json:"checkpoint" doc:"Number of the newest certified checkpoint"`
	Header            []byte `json:"header" doc:"Encoded header of its snapshot"`
	Proof             []byte `json:"proof,omitempty" doc:"Merkle proof of the account in that snapshot. Its absence claims, without proof, that there is no account"`
	PendingCheckpoint uint64 `json:"pending_checkpoint,omitempty" doc:"Unproven. Final payments have changed the account since, and this checkpoint will hold them"`
}

// CheckpointProof is the body of GET /v1/checkpoints/{number}/proof.
type CheckpointProof struct {
	Number      uint64 `json:"number"`
	Header      []byte `json:"header" doc:"Encoded header of snapshot number"`
	Certificate []byte `json:"certificate,omitempty" doc:"Encoded certificate number+1, which certifies the header"`
}
