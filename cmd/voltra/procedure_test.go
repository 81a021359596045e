//go:build procedures

package main

import (
	"maps"
	"testing"
)

// procedureStep is one step of a procedure in docs/operations.md.
type procedureStep struct {
	name string
	run  func()
	// makeMistake, if not nil, makes an operator's mistake and checks its effect. run then corrects it.
	makeMistake func()
	// lacksQuorum means that no payment can become final after this step.
	lacksQuorum bool
}

// procedureBuilder returns the steps for a network whose validator f.absent is stopped.
type procedureBuilder func(f *procedureFixture) []procedureStep

func TestProcedures(t *testing.T) {
	procedures := maps.Clone(changeProcedures)
	maps.Copy(procedures, recoveryProcedures)
	for name, buildSteps := range procedures {
		for modeName, mode := range map[string]struct{ crashes, makesMistakes bool }{"clean": {}, "kill": {crashes: true}, "mistake": {makesMistakes: true}} {
			t.Run(name+"/"+modeName, func(t *testing.T) {
				t.Parallel()
				f := &procedureFixture{membershipFixture: newMembershipFixture(startFastNetwork(t, 5))}
				defer f.killAndReportHosts() // It precedes the removal of the temporary directories.
				f.changeValidators()
				for _, step := range buildSteps(f) {
					if mode.makesMistakes && step.makeMistake != nil {
						t.Log("mistake before:", step.name)
						step.makeMistake()
					}
					t.Log(step.name)
					if step.run(); mode.crashes {
						f.crashRunningHosts()
					}
					if !step.lacksQuorum {
						f.waitUntilRecovered()
						f.makePayment()
					}
				}
				f.expectConsistentMembers()
			})
		}
	}
}
