package api

import (
	"encoding/json"
	"net/http/httptest"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/danielgtaylor/huma/v2"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func validateBody(t *testing.T, document *huma.OpenAPI, schema *huma.Schema, body []byte) (failures []error) {
	var decoded any
	require.NoError(t, json.Unmarshal(body, &decoded))
	var result huma.ValidateResult
	huma.Validate(document.Components.Schemas, schema, huma.NewPathBuffer(nil, 0), huma.ModeReadFromServer, decoded, &result)
	return result.Errors
}

func TestResponsesMatchTheOpenAPIDocument(t *testing.T) {
	f := newFixture(nil)
	document := f.routes.OpenAPI()
	expectMatch := func(operation *huma.Operation, recorder *httptest.ResponseRecorder) {
		response := operation.Responses[strconv.Itoa(recorder.Code)]
		if response == nil {
			response = operation.Responses["default"]
		}
		schema := response.Content[recorder.Header().Get("Content-Type")].Schema
		require.Empty(t, validateBody(t, document, schema, recorder.Body.Bytes()), "%s returned %s", operation.OperationID, recorder.Body)
	}
	body, id := signPayment(0)
	f.certifyAccount(t, payment.NewKey([32]byte{1}).GetAddress())
	f.storedEpoch[id] = 1
	result := f.startRequest("POST", submitPath, body)
	f.answerSubmission(finalReply)
	expectMatch(document.Paths[submitPath].Post, <-result)
	parameters := strings.NewReplacer("{payment_id}", id.String(), "{address}", payment.NewKey([32]byte{1}).GetAddress().String(), "{number}", "1")
	for path, item := range document.Paths {
		if item.Get != nil && path != "/v1/status" { // The fixture has no diagnosis.
			expectMatch(item.Get, f.sendRequest("GET", parameters.Replace(path), nil))
		}
	}
}

// fillValue gives every exported field of value a value other than zero, so that the encoding omits none.
func fillValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case !value.CanSet() && kind != reflect.Struct:
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0))
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index))
		}
	case kind == reflect.String:
		value.SetString("1")
	case kind == reflect.Bool:
		value.SetBool(true)
	case value.CanInt() || value.CanUint() || value.CanFloat():
		value.Set(reflect.ValueOf(1).Convert(value.Type()))
	}
}

// This covers the bodies that the fixture cannot serve, such as those of an archive.
func TestEveryFieldHasItsDeclaredType(t *testing.T) {
	document := newFixture(nil).routes.OpenAPI()
	for name, schema := range document.Components.Schemas.Map() {
		value := reflect.New(findSchemaType(document, name))
		fillValue(value.Elem())
		body, err := json.Marshal(value.Interface())
		require.NoError(t, err, name)
		for _, failure := range validateBody(t, document, schema, body) {
			require.Regexp(t, "one of|match pattern|RFC 3339", failure.Error(), "%s: only the filler's values may be invalid", name)
		}
	}
}
