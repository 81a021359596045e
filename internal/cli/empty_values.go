package cli

// An empty value usually comes from an unset shell variable. Treating it as an absent flag would select a default or disable a check.

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// nonEmptyList is a list flag that rejects the empty value, which pflag would drop.
type nonEmptyList struct{ pflag.Value }

// Set implements pflag.Value.
func (l nonEmptyList) Set(value string) error {
	if value == "" {
		return errors.New("expected a value")
	}
	return l.Value.Set(value)
}

// rejectEmptyValues makes an empty flag or argument of a runnable command a usage error.
func rejectEmptyValues(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			if flag.Value = (nonEmptyList{flag.Value}); len(list.GetSlice()) == 0 {
				flag.DefValue = "" // The help would print "(default [])".
			}
		}
	})
	command.PreRunE = checkEmptyValues
}

func checkEmptyValues(command *cobra.Command, arguments []string) (err error) {
	if index := slices.Index(arguments, ""); index >= 0 {
		return NewUsageError("argument %d is empty, expected a value", index+1)
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" {
			err = NewUsageError("--%s is empty, expected a value", flag.Name)
		}
	})
	return err
}
