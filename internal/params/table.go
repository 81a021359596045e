package params

import (
	_ "embed" // for table.csv
	"fmt"
	"strconv"
	"strings"
)

// MaxTabulatedCount is the largest size to which a running network can change.
const MaxTabulatedCount = 4096

// table has the result of ComputeTableRow for each size from 1 on. Compute uses floating point, whose results can differ between
// processors, so a snapshot depends only on this table (R12). A changed row needs a new protocol version.
//
//go:embed table.csv
var table string

// ListFields returns the fields of p in the order of every encoding.
func (p *Parameters) ListFields() []*int {
	return []*int{
		&p.ValidatorCount, &p.FaultyCount, &p.SampleSize, &p.Alpha, &p.Beta, &p.LockConfidence,
		&p.AdoptThreshold, &p.Quorum, &p.EligibleVotes, &p.EligibleLocks, &p.ExcludeReports,
	}
}

// ComputeTableRow returns the fields of the Parameters for validatorCount, and then those of each attestation threshold.
func ComputeTableRow(validatorCount int) (string, error) {
	parameters, err := Compute(validatorCount)
	var cells []string
	for _, field := range parameters.ListFields() {
		cells = append(cells, strconv.Itoa(*field))
	}
	for _, threshold := range ComputeAttestationThresholds(validatorCount) {
		cells = append(cells, strconv.Itoa(threshold.PrefixLength), strconv.Itoa(threshold.RequiredCount))
	}
	return strings.Join(cells, ","), err
}

// GetTabulated returns the parameters and attestation thresholds for a validatorCount from 1 to MaxTabulatedCount.
func GetTabulated(validatorCount int) (parameters Parameters, thresholds []AttestationThreshold) {
	cells, fields := strings.Split(strings.Fields(table)[validatorCount-1], ","), parameters.ListFields()
	thresholds = make([]AttestationThreshold, (len(cells)-len(fields))/2)
	for index := range thresholds {
		fields = append(fields, &thresholds[index].PrefixLength, &thresholds[index].RequiredCount)
	}
	for index, field := range fields {
		var err error
		if *field, err = strconv.Atoi(cells[index]); err != nil {
			panic(fmt.Sprintf("params: row %d of table.csv: %v", validatorCount, err))
		}
	}
	return parameters, thresholds
}
