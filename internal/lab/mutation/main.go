// Command mutation shows that the tests enforce the safety rules. It removes each rule, or moves its
// threshold, through `go test -overlay`, and requires a test to fail. It changes no source file.
//
//	go run ./internal/lab/mutation [-match REGEXP] [-path REGEXP] [-parallel N] [-record]
//
// Each package lists its mutations in testdata/mutations.toml, with the test that detects each one. If that test passes
// or does not exist, all tests of the package run, and -record stores the one that fails.
//
// Run it in the root of the module. The exit code is 1 if a mutation survives, does not apply or does not compile.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

type options struct {
	rootDirectory            string
	namePattern, pathPattern regexp.Regexp
	parallelCount            int
	recordsTests             bool
}

func runMutations(ctx context.Context, options options, output io.Writer) error {
	mutations, err := loadMutations(options.rootDirectory)
	if err != nil {
		return err
	}
	mutations = slices.DeleteFunc(mutations, func(m mutation) bool {
		return !options.namePattern.MatchString(m.Name) || !options.pathPattern.MatchString(m.getSourcePath())
	})
	if len(mutations) == 0 || options.parallelCount < 1 {
		return fmt.Errorf("-match and -path select %d mutations and -parallel is %d, expected at least 1 of each", len(mutations), options.parallelCount)
	}
	var (
		group       errgroup.Group
		mutex       sync.Mutex // The mutex guards failedCount, output and the tables.
		failedCount int
	)
	runner := runner{rootDirectory: options.rootDirectory}
	group.SetLimit(options.parallelCount)
	for _, m := range mutations {
		group.Go(func() error {
			startTime := time.Now()
			testName, err := runner.findFailingTest(ctx, m)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failedCount++
				fmt.Fprintf(output, "ERROR     %s: %v\n", m.Name, err)
				return ctx.Err()
			}
			fmt.Fprintf(output, "detected  %s: %s (%.0f s)\n", m.Name, testName, time.Since(startTime).Seconds())
			switch {
			case testName == m.Test:
			case options.recordsTests:
				return m.recordTest(options.rootDirectory, testName)
			default:
				fmt.Fprintf(output, "          the stored test is %q; -record replaces it\n", m.Test)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if failedCount > 0 {
		return fmt.Errorf("%d of %d mutations are not detected", failedCount, len(mutations))
	}
	fmt.Fprintf(output, "all %d mutations are detected\n", len(mutations))
	return nil
}

func main() {
	options := options{rootDirectory: "."}
	flag.TextVar(&options.namePattern, "match", regexp.MustCompile(""), "run the mutations whose name matches this `regexp`, such as '^R13 '")
	flag.TextVar(&options.pathPattern, "path", regexp.MustCompile(""), "run the mutations of the files whose path matches this `regexp`, such as 'internal/snow/'")
	flag.IntVar(&options.parallelCount, "parallel", runtime.GOMAXPROCS(0), "number of mutations tested at once")
	flag.BoolVar(&options.recordsTests, "record", false, "store the detecting test of each mutation that lacks one")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runMutations(ctx, options, os.Stdout)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}
