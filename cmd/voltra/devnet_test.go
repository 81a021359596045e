package main

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/payment"
)

func TestDemoEndsCorrectly(t *testing.T) {
	t.Parallel()
	result := runVoltra(t, "demo", "--json")
	var demo demoResult
	if err := json.Unmarshal([]byte(result.stdout), &demo); err != nil || result.exitCode != 0 {
		t.Fatalf("demo returned %+v (%v)", result, err)
	}
	if demo.Payment.Status != payment.StatusFinal || demo.DoubleSpend[0].Status+demo.DoubleSpend[1].Status != payment.StatusFinal+payment.StatusRefused {
		t.Errorf("demo printed %s", result.stdout)
	}
}

func TestDevnetCommandStopsAndResumes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startCommand := func(arguments ...string) (*exec.Cmd, devnet.Manifest) {
		command := newVoltraCommand(t, append([]string{"devnet", "--json", "--dir", directory}, arguments...)...)
		stdout, err := command.StdoutPipe()
		if err != nil {
			t.Fatal(err)
		}
		command.Stderr = os.Stderr
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		var printed, stored devnet.Manifest
		if err := json.NewDecoder(stdout).Decode(&printed); err != nil {
			t.Fatal(err)
		}
		encoded, _ := os.ReadFile(filepath.Join(directory, "devnet.json"))
		if err := json.Unmarshal(encoded, &stored); err != nil || stored.NetworkID != printed.NetworkID || len(stored.Validators) != 2 {
			t.Fatalf("devnet.json holds %s (%v)", encoded, err)
		}
		return command, stored
	}
	stopCommand := func(command *exec.Cmd, manifest devnet.Manifest, signal syscall.Signal) {
		if err := command.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		if err := command.Wait(); err != nil {
			t.Errorf("devnet ended with %v after %s", err, signal)
		}
		for _, validator := range manifest.Validators {
			if status := sendRequest("GET", validator.APIURL+"/livez", nil, new(any)); status != 0 {
				t.Errorf("validator %d still answers with %d", validator.Index, status)
			}
		}
	}

	command, first := startCommand("--validators", "2", "--wallets", "3")
	signed, id := deriveWalletKey(2).Sign(first.NetworkID, newTestPayment(0, 1, 350))
	if status := sendWithRetries(maxRejectionTime, "POST", first.Validators[0].APIURL+"/v1/payments?wait_ms=30000", signed.AppendJSON(nil), new(any)); status != http.StatusOK {
		t.Fatalf("POST returned %d", status)
	}
	expectFailure(t, runVoltra(t, "devnet", "--dir", directory), 1, "another devnet is running")
	expectFailure(t, runVoltra(t, first.Validators[0].Command[1:]...), 1, "address already in use; stop the process")
	if status := runVoltra(t, "node", "status", "--config", first.Validators[1].ConfigPath); !strings.Contains(status.stdout, "voting") {
		t.Errorf("node status returned %+v", status)
	}
	stopCommand(command, first, syscall.SIGTERM)
	expectFailure(t, runVoltra(t, "devnet", "--dir", directory, "--validators", "3"), 1, "holds a devnet of 2 validators")

	command, second := startCommand()
	var answer paymentAnswer
	answer.httpStatus = sendWithRetries(maxRejectionTime, "GET", first.Validators[1].APIURL+"/v1/payments/"+id.String()+"?wait_ms=30000", nil, &answer)
	if second.NetworkID != first.NetworkID || !answer.isFinal() {
		t.Errorf("the resumed devnet is network %s and answers %+v", second.NetworkID, answer)
	}
	stopCommand(command, second, syscall.SIGINT)
}

func expectFailure(t *testing.T, result commandResult, exitCode int, message string) {
	t.Helper()
	if result.exitCode != exitCode || !strings.Contains(result.stderr+result.stdout, message) {
		t.Errorf("command returned %+v, expected exit code %d and %q", result, exitCode, message)
	}
}
