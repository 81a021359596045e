package load

import (
	"context"
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/workload"
)

// minUploaderCount clients spread the batches over the gateways.
const minUploaderCount = 100

// createClients creates the SDK clients of the terminals and the tills, which close when ctx ends.
func (g *generator) createClients(ctx context.Context) error {
	lists := []*[]*terminal{&g.terminals}
	if g.Tills.GetPercent() > 0 {
		lists, g.result.signer.ReferencePrefix = append(lists, &g.tills), 1|rand.Uint64()
	}
	for _, list := range lists {
		for _, urls := range g.GatewayURLs {
			created, err := newTerminal(g.Network, urls, g.link, g.Source.NeedsResults())
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, created.Close)
			*list = append(*list, created)
		}
	}
	return nil
}

// submitPayment uses no context of the run, because all submissions would contend for its lock. Closing the terminals ends it.
func (g *generator) submitPayment(current *submission) *completion {
	item, lag := current.item, time.Since(current.dueTime)
	ctx, cancel := context.WithDeadline(context.Background(), current.dueTime.Add(item.LimitTimeout(g.Timeout)))
	defer cancel()
	time.Sleep(g.payers.handOver(item, current.signed))
	var probe *contestedProbe
	if item.Class == workload.ClassRival {
		if probe = g.link.createProbe(current.id); probe != nil {
			g.terminals[item.Terminal].nextProbe.Store(probe)
		}
	}
	if item.Class == workload.ClassUnfunded {
		var endEarly context.CancelCauseFunc
		ctx, endEarly = context.WithCancelCause(ctx)
		g.terminals[item.Terminal].unfunded.Store(current.id, endEarly)
		defer g.terminals[item.Terminal].unfunded.Delete(current.id)
	}
	recordWait := func(*history.Payment) {}
	if g.Tills.IsAwaited(&item) {
		recordWait = g.startTill(current)
	}
	outcome, err := g.terminals[item.Terminal].Submit(ctx, &current.signed, client.ExpectAnySale())
	scheduledTime := g.Start.Add(item.Offset)
	completed := &completion{id: current.id, lag: lag, err: err, record: history.Payment{
		Item: item, Latency: time.Since(scheduledTime), Epoch: uint32(outcome.Epoch), ContestedAfter: probe.endProbe(scheduledTime),
	}}
	recordWait(&completed.record)
	return completed
}

// startBatch submits batch in the background. Its payments all end with the last one, and their lag excludes the wait for the batch to fill.
func (g *generator) startBatch(batch []*submission) {
	if len(batch) == 0 {
		return
	}
	g.inFlight.Go(func() {
		dueTime := batch[len(batch)-1].dueTime
		lag, entries := time.Since(dueTime), make([]client.BatchEntry, len(batch))
		ctx, cancel := context.WithDeadline(context.Background(), dueTime.Add(g.Timeout))
		defer cancel()
		for index, current := range batch {
			time.Sleep(g.payers.handOver(current.item, current.signed))
			entries[index] = client.BatchEntry{Signed: &current.signed, Expected: client.ExpectAnySale()}
		}
		// Each uploader makes as many calls as a terminal of single payments. A client that is rarely used sends each request to three gateways.
		uploaderCount := max(len(g.terminals)/g.BatchSize, min(len(g.terminals), minUploaderCount))
		results := g.terminals[int(batch[0].item.Terminal)%uploaderCount].SubmitBatch(ctx, entries)
		endOffset := time.Since(g.Start)
		for index, current := range batch {
			record := history.Payment{Item: current.item, Latency: endOffset - current.item.Offset, Epoch: uint32(results[index].Epoch)}
			g.completions <- &completion{id: current.id, lag: lag, err: results[index].Err, record: record}
		}
	})
}
