package client_test

import (
	"context"
	"errors"
	"fmt"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/payment"
)

// A shop verifies the payment that a customer handed over for its request.
func ExampleClient_Submit() {
	var request payment.Request // what the shop showed as a QR code
	var signed payment.Signed   // what the customer's wallet returned

	network, err := client.LoadNetwork("genesis.json")
	if err != nil {
		panic(err)
	}
	terminal, err := client.New(client.Config{Network: network, Gateways: []string{"https://a.example", "https://b.example", "https://c.example"}})
	if err != nil {
		panic(err)
	}
	defer terminal.Close()

	_, err = terminal.Submit(context.Background(), &signed, client.ExpectRequest(request))
	if unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown {
		fmt.Println("submit again, or cancel; the customer may have paid with", unknown.PaymentID)
	} else if err != nil {
		fmt.Println("not paid:", err)
	} else {
		fmt.Println("paid")
	}
}
