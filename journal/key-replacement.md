# Key replacement

## Problem

An address was its key. After a leak, the old key kept receiving and spending whatever was paid to the address. A replacement must keep the address, and the old key must neither block it nor get a batcher banned.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A payment of the account itself replaces the key | The old key contests each coin, or empties the account so that the payment is unfunded |
| The signer is a condition of execution, like R17 | Anyone could sign a valid entry for any payer's coin, so every vote would need a further guard |
| A sparse tree of attributes, with new payment kinds | It needs hashing, image chunks and archive rows, and a price for its rows. The header had a root reserved for it |
| **Key records: accounts whose address is the statement** | Chosen |

A record is created by an ordinary payment of the minimum first deposit, which is already the price of 48 permanent bytes. The account count of snapshot e-2 says which records count in epoch e, so the signer is a rule of batch validity, like an expiry.
Voting, finality and the image format are unchanged, and the in-memory index follows from the created keys. The reserved root became a count of 4 bytes.

An ordinary payment gains no byte. Its check is one atomic load while no key is replaced, and then one bit of a 512 KiB filter. A payment of a replaced key gains 36 B.

The costs: each record locks the deposit for ever, and the old key can spend for two more epochs.

## Found while designing and in review

- Under the previous release, anyone can pay any address. Someone who read the new source before the upgrade could have created a record for every account. `key_record_start` excludes the accounts that unchecked batches create.
- The first design ordered records by index, and a checkpoint creates accounts in the order of their key bytes. A review showed that a thief could grind a record that sorts before one that is already final. Records now follow the order of their payments.
- The first restore read every created key again, serially. It now finds the records while it verifies each chunk.
- A voucher key is not replaced with its owner's key, or a rider could revoke the vouchers that buses hold.

## A payment of the old key

Gateways decline it, and also the shop's void of it, so it has no verified refusal before its expiry or its last epoch (KB1101). Only the new key can still make it final, so the answer is late and not wrong. Two fixes were rejected by argument:

| Option | Why not |
|---|---|
| Accept the payee's void of a payment that an earlier key has signed | A thief with the old key signs payments to an own account and voids them. That spends the account's coins for ever, and refuses the owner's exact payments |
| The client takes a proof of the later key record as the refusal | It does not show that the payment was not final before that record |
