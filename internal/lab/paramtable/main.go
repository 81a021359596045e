// Command paramtable prints internal/params/table.csv. It takes about 6 CPU-minutes.
package main

import (
	"fmt"
	"log"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/params"
)

func main() {
	rows := make([]string, params.MaxTabulatedCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range rows {
		group.Go(func() (err error) {
			rows[index], err = params.ComputeTableRow(index + 1)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
	fmt.Println(strings.Join(rows, "\n"))
}
