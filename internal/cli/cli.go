// Package cli holds what the commands of voltra and voltra-lab share: the --json flag,
// result printing and exit codes.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// Exit codes of every command.
const (
	ExitSuccess            = 0
	ExitFailure            = 1
	ExitUsage              = 2
	ExitRefused            = 3 // refused or declined
	ExitUnknown            = 4 // outcome unknown
	ExitVerificationFailed = 5
)

const jsonFlag = "json"

// printErrorTimeout lets a failed command exit although nothing reads its stderr.
const printErrorTimeout = 5 * time.Second

// ExitError selects the exit code of a command. It is recognized as a value and as a pointer.
// A nil Err prints nothing.
type ExitError struct {
	Code int
	Err  error
}

// Error implements error.
func (e ExitError) Error() string {
	if e.Err == nil {
		return fmt.Sprintf("exit code %d", e.Code)
	}
	return e.Err.Error()
}

// Unwrap returns the cause.
func (e ExitError) Unwrap() error { return e.Err }

func (e ExitError) getExitError() ExitError { return e }

// NewUsageError returns an error with the code ExitUsage.
func NewUsageError(format string, arguments ...any) error {
	return ExitError{Code: ExitUsage, Err: fmt.Errorf(format, arguments...)}
}

// Execute adds the --json flag to root, runs it, prints any error to stderr and returns the exit code.
// The first SIGINT or SIGTERM cancels the context of the command, and the second ends the process.
func Execute(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	root.SetIn(cancellableStdin{ctx, root.InOrStdin()})
	// A write to a closed stdout or stderr then returns EPIPE. Child processes would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	if root.PersistentFlags().Lookup(jsonFlag) == nil {
		root.PersistentFlags().Bool(jsonFlag, false, "print the result as JSON")
	}
	root.SilenceErrors, root.SilenceUsage = true, true
	hasStarted := false
	instrumentCommands(root, &hasStarted)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return ExitSuccess
	}
	code := ExitFailure
	var coded interface{ getExitError() ExitError }
	if errors.As(err, &coded) {
		code = coded.getExitError().Code
		if coded.getExitError().Err == nil {
			return code
		}
	} else if !hasStarted {
		code = ExitUsage
	}
	printed := make(chan struct{})
	go func() {
		defer close(printed)
		printError(command, code, err)
	}()
	select {
	case <-printed:
	case <-time.After(printErrorTimeout):
	}
	return code
}

// instrumentCommands makes every RunE set hasStarted, because an earlier error is a usage error.
// It also makes command groups reject unknown subcommands, which cobra does only for the root.
func instrumentCommands(command *cobra.Command, hasStarted *bool) {
	if run := command.RunE; run != nil {
		rejectEmptyValues(command)
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(command, arguments)
		}
	} else if command.Run == nil && command.HasParent() {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return NewUsageError("unknown command %q for %q", arguments[0], command.CommandPath())
			}
			return command.Help()
		}
	}
	for _, child := range command.Commands() {
		instrumentCommands(child, hasStarted)
	}
}

// printError ignores write errors, because stderr is the last channel that could report them.
func printError(command *cobra.Command, code int, err error) {
	output := command.ErrOrStderr()
	if IsJSON(command) {
		_ = json.NewEncoder(output).Encode(map[string]any{"error": err.Error(), "exit_code": code})
		return
	}
	_, _ = fmt.Fprintf(output, "%s: %v\n", command.Root().Name(), err)
	if code == ExitUsage {
		_, _ = fmt.Fprintf(output, "Run '%s --help' for usage.\n", command.CommandPath())
	}
}

// IsJSON reports whether --json is set.
func IsJSON(command *cobra.Command) bool {
	flag := command.Flag(jsonFlag)
	return flag != nil && flag.Value.String() == "true"
}

// Print writes value as JSON to stdout if --json is set, and otherwise text with one final newline.
func Print(command *cobra.Command, value any, text string) error {
	if IsJSON(command) {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), strings.TrimSuffix(text, "\n"))
	return err
}
