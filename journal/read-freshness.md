# Reads that reflect every final payment

## Problem

A validator served accounts while its checkpoint had been confirmed in the last 3.5 s. One that was cut off or paused answered 200 with a balance 3.6 s old,
and declined payments that were final. The requirement is 1 s, with no message per read.

## Options

| Option | Verdict |
|---|---|
| Shorten the confirmation to 1 s | Not enough. A validator that hears statuses but lacks a batch passes it, and so does one whose statuses all arrive 2 s late |
| Answer 503 while any batch is older than 1 s and undecided | One faulty batcher would stop all reads |
| Count a member only if it holds no batch that the reader lacks | A batcher that serves 11% to 30% of the validators would stop all reads, because nobody pulls such a batch and the liars stay silent |
| Count a member only if it has *locked* no batch that the reader lacks, and hold only the accounts of open entries | Chosen. A locked batch is held by enough validators to be pulled |
| Date a status by synchronized clocks | A wrong clock would give a wrong answer |
| Date it relative to the sender's fastest status | Chosen, for 4 bytes a status. It cannot see a delay that has been there since the reader's start |

## Costs

- A double spend that is open for over 800 ms holds the reads of both shops until it is settled. Counting the locks of each entry would free some of them; not built.
- A validator on the losing side of a fork serves no accounts until the checkpoint. The first version of a test forged a batch at height 0, and found that.
- With over 23% of the validators silent, many lack alpha members and serve no accounts, though checkpoints still finalize payments.
