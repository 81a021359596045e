package wire

// Carrier says how the transport may carry a kind.
type Carrier uint8

// The values of Carrier.
const (
	CarrierDatagram Carrier = 1 << iota
	CarrierStream
	// CarrierAny selects a stream for a message that would need many fragments.
	CarrierAny = CarrierDatagram | CarrierStream
)

// Size limits of messages.
const (
	// MaxMessageBytes is the largest limit of any kind.
	MaxMessageBytes = 64 << 20
	// MaxDatagramMessageBytes is the largest message that travels in datagrams.
	MaxDatagramMessageBytes = 128 << 10

	// maxControlBytes holds a few integers, hashes and signatures.
	maxControlBytes = 512
	// maxCertificateBytes holds the signatures of 10,000 validators.
	maxCertificateBytes = 1 << 20
	// maxBroadcastBytes holds a batch or an envelope, with the header of its message.
	maxBroadcastBytes = 16<<20 + maxControlBytes
)

// KindSpec describes one kind of message. The limits hold for every genesis; decoders apply tighter ones.
type KindSpec struct {
	// Name labels metrics and simulator results. It is empty for the kinds that other packages assign.
	Name     string
	MaxBytes int
	Carrier  Carrier
	// Request is the kind that this one answers, if it can be large. Requested messages have priority for stream storage.
	Request Kind
}

// kindSpecs needs a row for every kind: a message of any other kind is neither sent nor received.
var kindSpecs = [256]KindSpec{
	KindStatus:                  {"status", MaxDatagramMessageBytes, CarrierDatagram, 0},
	KindLease:                   {"lease", maxControlBytes, CarrierDatagram, 0},
	KindLeaseAck:                {"lease_ack", maxControlBytes, CarrierDatagram, 0},
	KindShard:                   {"shard", 68 << 10, CarrierAny, 0},
	KindLaneShard:               {"lane_shard", 4 << 20, CarrierAny, 0},
	KindSampleShard:             {"sample_shard", 4 << 20, CarrierAny, 0},
	KindBatchRequest:            {"batch_request", maxControlBytes, CarrierDatagram, 0},
	KindBatch:                   {"batch", maxBroadcastBytes, CarrierAny, KindBatchRequest},
	KindForward:                 {"forward", maxControlBytes, CarrierDatagram, 0},
	KindAttestationRequest:      {"attestation_request", maxControlBytes, CarrierDatagram, 0},
	KindAttestations:            {"attestations", 8 << 10, CarrierDatagram, 0},
	KindEntryAttestationRequest: {"entry_attestation_request", maxControlBytes, CarrierDatagram, 0},
	KindSpendProof:              {"spend_proof", maxCertificateBytes, CarrierAny, 0},
	KindReadPoll:                {"read_poll", maxControlBytes, CarrierDatagram, 0},
	KindReadPollReply:           {"read_poll_reply", 1 << 10, CarrierDatagram, 0},
	KindEchoRequest:             {"echo_request", 16, CarrierDatagram, 0},
	KindEcho:                    {"echo", 16, CarrierDatagram, 0},
	KindBatchStatement:          {"batch_statement", maxControlBytes, CarrierDatagram, 0},
	KindBatchCertificateRequest: {"batch_certificate_request", maxControlBytes, CarrierDatagram, 0},
	KindBatchSignatures:         {"batch_signatures", 8 << 10, CarrierDatagram, 0},

	KindFirstCheckpoint + 0:  {"", maxBroadcastBytes, CarrierAny, 0},                         // report
	KindFirstCheckpoint + 1:  {"", maxControlBytes, CarrierDatagram, 0},                      // vote
	KindFirstCheckpoint + 2:  {"", maxControlBytes, CarrierDatagram, 0},                      // vote request
	KindFirstCheckpoint + 3:  {"", maxControlBytes, CarrierDatagram, 0},                      // envelope request
	KindFirstCheckpoint + 4:  {"", maxBroadcastBytes, CarrierAny, KindFirstCheckpoint + 3},   // envelope
	KindFirstCheckpoint + 5:  {"", maxControlBytes, CarrierDatagram, 0},                      // lock request
	KindFirstCheckpoint + 6:  {"", maxCertificateBytes, CarrierAny, KindFirstCheckpoint + 5}, // lock
	KindFirstCheckpoint + 7:  {"", maxControlBytes, CarrierDatagram, 0},                      // proposal request
	KindFirstCheckpoint + 8:  {"", maxBroadcastBytes, CarrierAny, KindFirstCheckpoint + 7},   // proposal
	KindFirstCheckpoint + 9:  {"", maxControlBytes, CarrierDatagram, 0},                      // chain request
	KindFirstCheckpoint + 10: {"", 4 << 20, CarrierAny, KindFirstCheckpoint + 9},             // chain
	KindFirstCheckpoint + 11: {"", 32 << 10, CarrierDatagram, 0},                             // eligible request
	KindFirstCheckpoint + 12: {"", maxBroadcastBytes, CarrierAny, KindFirstCheckpoint + 11},  // eligible batch
	KindFirstCheckpoint + 13: {"", maxBroadcastBytes, CarrierAny, 0},                         // invalid batch
	KindFirstCheckpoint + 14: {"", maxControlBytes, CarrierDatagram, 0},                      // approval request
	KindFirstCheckpoint + 15: {"", maxControlBytes, CarrierDatagram, 0},                      // approval
	KindFirstCheckpoint + 16: {"", maxControlBytes, CarrierDatagram, 0},                      // signed votes request
	KindFirstCheckpoint + 17: {"", maxControlBytes, CarrierDatagram, 0},                      // signed votes

	KindProgressRequest:    {"progress_request", maxControlBytes, CarrierDatagram, 0},
	KindProgress:           {"progress", maxControlBytes, CarrierDatagram, 0},
	KindReservation:        {"reservation", maxControlBytes, CarrierDatagram, 0},
	KindReservationAck:     {"reservation_ack", maxControlBytes, CarrierDatagram, 0},
	KindCertificateRequest: {"certificate_request", maxControlBytes, CarrierDatagram, 0},
	KindCertificate:        {"certificate", maxCertificateBytes, CarrierAny, KindCertificateRequest},
	KindBundleRequest:      {"bundle_request", maxControlBytes, CarrierDatagram, 0},
	KindBundle:             {"bundle", MaxMessageBytes, CarrierStream, KindBundleRequest},
	KindBundleNotice:       {"bundle_notice", maxControlBytes, CarrierDatagram, 0},

	KindReservationTableRequest: {"reservation_table_request", maxControlBytes, CarrierDatagram, 0},
	KindReservationTable:        {"reservation_table", 4 << 10, CarrierDatagram, 0},
	KindReturnNotice:            {"return_notice", 16, CarrierDatagram, 0},

	KindScoped:        {"scoped", 4<<10 + 16, CarrierDatagram, 0},
	KindChangeNotice:  {"change_notice", 16, CarrierDatagram, 0},
	KindChangeRequest: {"change_request", 16, CarrierDatagram, 0},
	KindChange:        {"change", maxBroadcastBytes, CarrierAny, KindChangeRequest},
	KindOperations:    {"operations", 33 << 10, CarrierDatagram, 0},

	KindFirstStateSync + 0: {"", maxControlBytes, CarrierStream, 0},                          // offer request
	KindFirstStateSync + 1: {"", 8<<20 + maxControlBytes, CarrierStream, KindFirstStateSync}, // offer
	KindFirstStateSync + 2: {"", maxControlBytes, CarrierStream, 0},                          // chunk request
	KindFirstStateSync + 3: {"", 2 << 20, CarrierStream, KindFirstStateSync + 2},             // chunk
	KindFirstStateSync + 4: {"", maxControlBytes, CarrierStream, 0},                          // checkpoint request
	KindFirstStateSync + 5: {"", MaxMessageBytes, CarrierStream, KindFirstStateSync + 4},     // checkpoint

	KindSurveyRequest: {"survey_request", 16, CarrierDatagram, 0},
	KindSurveyReply:   {"survey_reply", 2 << 10, CarrierDatagram, 0},

	KindLab: {"", maxControlBytes, CarrierDatagram, 0},
}

// GetSpec returns the zero value for an unknown kind.
func (k Kind) GetSpec() KindSpec { return kindSpecs[k] }

// IsAllowed reports whether a message of kind k and sizeBytes may travel on one of the given carriers.
func (k Kind) IsAllowed(sizeBytes int, carrier Carrier) bool {
	spec := &kindSpecs[k]
	return sizeBytes <= spec.MaxBytes && spec.Carrier&carrier != 0
}

// IsWithinLimit reports whether message has a known kind and a size that the kind allows.
func IsWithinLimit(message []byte) bool {
	return len(message) > 0 && Kind(message[0]).IsAllowed(len(message), CarrierAny)
}

// FindName returns the name in metrics and simulator results of a kind that this package assigns.
func (k Kind) FindName() (name string, isNamed bool) {
	return kindSpecs[k].Name, kindSpecs[k].Name != ""
}
