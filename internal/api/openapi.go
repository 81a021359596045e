package api

import (
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/payment"
)

const jsonContentType = "application/json"

// signedPayment is the schema of payment.Signed, whose JSON form is not derived from its fields.
type signedPayment struct {
	Payer     string `json:"payer" doc:"Address: the Ed25519 public key in bech32m with the prefix vlt"`
	Sequence  string `json:"sequence,omitempty" pattern:"^[0-9]+$" doc:"Required without kind, and not allowed with it. An account's first payment has 0"`
	Payee     string `json:"payee" doc:"Address"`
	Amount    string `json:"amount" pattern:"^[0-9]+$" doc:"Minor units, at least 1"`
	ExpiresAt string `json:"expires_at" format:"date-time" doc:"Whole seconds"`
	Reference string `json:"reference" pattern:"^[0-9a-fA-F]{32}$" doc:"16 bytes that the shop chooses"`
	Signature string `json:"signature" pattern:"^[0-9a-fA-F]{128}$" doc:"Ed25519 signature of the 32 bytes of the payment ID"`
	PaymentID string `json:"payment_id,omitempty" pattern:"^[0-9a-fA-F]{64}$" doc:"Ignored: the validator computes the ID"`
	payment.RangedFields

	Signer           string `json:"signer,omitempty" doc:"The key that has signed, as an address, if it has replaced that of the account"`
	PayeeSigner      string `json:"payee_signer,omitempty" doc:"The same for the proof of a void with the authority payee"`
	Owner            string `json:"owner,omitempty" doc:"Lock and capture: the owner of the reserve"`
	Operator         string `json:"operator,omitempty" doc:"Lock and release: the operator of the reserve"`
	VoucherKey       string `json:"voucher_key,omitempty" doc:"The voucher key of the reserve, if that is not its owner"`
	VoucherAmount    string `json:"voucher_amount,omitempty" pattern:"^[0-9]+$" doc:"Capture: the amount of the voucher"`
	VoucherSignature string `json:"voucher_signature,omitempty" pattern:"^[0-9a-fA-F]{128}$" doc:"Capture: the signature of the voucher"`
}

// paymentVoid is the schema of payment.Void.
type paymentVoid struct {
	Payment        signedPayment `json:"payment" doc:"The payment to refuse. With the authority payer or a signature_proof, its signature is all zeros"`
	Authority      string        `json:"authority" enum:"unpayable,payer,payee,reference_key"`
	Proof          string        `json:"proof,omitempty" pattern:"^([0-9a-fA-F]{64}){2,3}$" doc:"Signature of the void digest by the payer or the payee, or the reference key and its signature of the void digest"`
	SignatureProof string        `json:"signature_proof,omitempty" pattern:"^[0-9a-fA-F]{192}$" doc:"Proof of knowledge of the payment's signature. Without it, a faulty gateway can submit the payment that a shop cancels"`
}

// newHumaConfig returns a configuration that serves /openapi.json and adds nothing to responses.
func newHumaConfig() huma.Config {
	configuration := huma.DefaultConfig("Voltra validator API", "1")
	configuration.CreateHooks, configuration.DocsPath, configuration.SchemasPath = nil, "", ""
	configuration.AllowAdditionalPropertiesByDefault = true // Later versions can add fields to responses.
	configuration.OnAddOperation = append(configuration.OnAddOperation, describeQuotedIntegers, describeReadAccess)
	return configuration
}

// describeQuotedIntegers applies the option "string" of encoding/json, which huma ignores, to all schemas.
func describeQuotedIntegers(document *huma.OpenAPI, _ *huma.Operation) {
	for name, schema := range document.Components.Schemas.Map() {
		for _, field := range reflect.VisibleFields(findSchemaType(document, name)) {
			if key, options, _ := strings.Cut(field.Tag.Get("json"), ","); slices.Contains(strings.Split(options, ","), "string") {
				quoted := &huma.Schema{Type: huma.TypeString, Pattern: "^[0-9]+$", Description: schema.Properties[key].Description}
				quoted.PrecomputeMessages()
				schema.Properties[key] = quoted
			}
		}
	}
}

// findSchemaType returns the struct from which a named schema is derived.
func findSchemaType(document *huma.OpenAPI, name string) reflect.Type {
	found := document.Components.Schemas.TypeFromRef("#/components/schemas/" + name)
	for found.Kind() == reflect.Pointer {
		found = found.Elem()
	}
	return found
}

// describePaymentRoutes adds what huma cannot derive from a handler's types: the second success status
// of a lookup, and the two submissions, which have the same responses and the same parameter wait_ms.
func (s *Server) describePaymentRoutes() {
	document := s.routes.OpenAPI()
	lookup := document.Paths["/v1/payments/{payment_id}"].Get
	lookup.Responses["200"].Description = "The payment is final, a duplicate or refused"
	lookup.Responses["202"] = &huma.Response{Description: "The payment is pending", Content: lookup.Responses["200"].Content}

	bodySchema := document.Components.Schemas.Schema(reflect.TypeFor[signedPayment](), true, "")
	document.Components.Schemas.Map()["SignedPayment"].AdditionalProperties = false
	const attestorsText = "Validators to attest the outcome, in the client's order: unpadded base64url of 2-byte big-endian indexes"
	submission := huma.Operation{
		OperationID: "submit-payment", Method: http.MethodPost, Path: submitPath,
		Summary:     "Submit a signed payment",
		Description: "Idempotent on any validator. Status 422 is a declined admission, which is not irrevocable.",
		Parameters: []*huma.Param{lookup.Parameters[1], {
			Name: "attestors", In: "query", Description: attestorsText, Explode: new(false),
			Schema: &huma.Schema{Type: huma.TypeString, Description: attestorsText},
		}, {
			Name: "certificate_clock", In: "query", Description: "The client's clock in Unix seconds. With it and attestors, the proof of a final payment can be a batch certificate",
			Schema: &huma.Schema{Type: huma.TypeInteger, Format: "int64", Minimum: new(0.0)},
		}, {
			Name: "priority", In: "query", Description: "low marks a hedge or a late retry, which a gateway near its limit declines first",
			Schema: &huma.Schema{Type: huma.TypeString, Enum: []any{"low"}},
		}},
		RequestBody: &huma.RequestBody{Required: true, Content: map[string]*huma.MediaType{jsonContentType: {Schema: bodySchema}}},
		Responses:   lookup.Responses,
	}
	document.AddOperation(&submission)

	voidSchema := document.Components.Schemas.Schema(reflect.TypeFor[paymentVoid](), true, "")
	document.Components.Schemas.Map()["PaymentVoid"].AdditionalProperties = false
	void := submission
	void.OperationID, void.Path, void.Summary = "void-payment", voidPath, "Refuse an unpayable payment or cancel a payment"
	void.Description = "Idempotent on any validator. The response is the outcome of the payment: refused, or final or duplicate if its request was paid first."
	void.RequestBody = &huma.RequestBody{Required: true, Content: map[string]*huma.MediaType{jsonContentType: {Schema: voidSchema}}}
	document.AddOperation(&void)
}
