package payment

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

func signExample() (Signed, ID) {
	return NewKey([32]byte{1}).Sign(NetworkID{2}, Payment{Sequence: 3, Payee: Address{4}, Amount: 350, ExpiresAt: 1893456000, Reference: Reference{0xab}})
}

func TestAddressMatchesReferenceCodec(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for range 1000 {
		var address Address
		_, _ = random.Read(address[:])
		groups, _ := bech32.ConvertBits(address[:], 8, 5, true)
		expected, _ := bech32.EncodeM("vlt", groups)
		if address.String() != expected {
			t.Fatalf("address is %s, expected %s", address, expected)
		}
		for _, text := range []string{expected, strings.ToUpper(expected)} {
			if parsed, err := ParseAddress(text); parsed != address {
				t.Fatalf("%s parses to %s with error %v", text, parsed, err)
			}
		}
		plainBech32, _ := bech32.Encode("vlt", groups)
		groups[len(groups)-1] |= 1
		padded, _ := bech32.EncodeM("vlt", groups)
		for _, text := range []string{plainBech32, padded, expected[:61], "V" + expected[1:], expected[:9] + "b" + expected[10:]} {
			if _, err := ParseAddress(text); err == nil {
				t.Fatalf("%s is accepted", text)
			}
		}
	}
}

func TestVerifyChecksEverySignedByte(t *testing.T) {
	signed, id := signExample()
	if verifiedID, err := signed.Verify(NetworkID{2}); err != nil || verifiedID != id || !ed25519.Verify(signed.Payer[:], id[:], signed.Signature[:]) {
		t.Fatalf("valid signature: error is %v", err)
	}
	invalid := []Signed{{Payment: Payment{Payer: Address{1}}, Signature: Signature{1}}} // The identity point verifies any message.
	for index := range FieldsSize {
		fields := [FieldsSize]byte(signed.AppendFields(nil))
		fields[index] ^= 1
		invalid = append(invalid, Signed{Payment: DecodeFields(&fields), Signature: signed.Signature})
	}
	for _, changed := range invalid {
		if _, err := changed.Verify(NetworkID{2}); !errors.Is(err, ErrInvalidSignature) {
			t.Errorf("%+v is accepted", changed)
		}
	}
	if _, err := signed.Verify(NetworkID{3}); err == nil {
		t.Error("the signature is valid on another network")
	}
}

func TestUnmarshalJSON(t *testing.T) {
	signed, id := signExample()
	for _, test := range []struct{ old, replacement, expectedError string }{
		{`"2030-01-01T00:00:00Z"`, `"2030-01-01T05:30:00+05:30"`, ""},
		{`T00:00:00Z`, `t00:00:00.000z`, ""},
		{`"ab00`, `"AB00`, ""},
		{signed.Payer.String(), strings.ToUpper(signed.Payer.String()), ""},
		{`"amount":"350"`, " \"\\u0061mount\" :\n\"35\\u0030\" ", ""},
		{`{`, `{"payment_id":"` + id.String() + `",`, ""},
		{`"350"`, `"0"`, `"amount": is 0`},
		{`"350"`, `"18446744073709551616"`, `"amount": overflows`},
		{`"350"`, `350`, `"amount": is not a JSON string`},
		{`"amount":"350",`, ``, `"amount": is missing`},
		{`"amount"`, `"Amount"`, `"Amount": is an unknown field`},
		{`{`, `{"amount":"1",`, `"amount": is a duplicate field`},
		{`00:00Z`, `00:00.0000000001Z`, `"expires_at": has a fractional second`},
		{`T00:00:00Z`, `T0:00:00Z`, `"expires_at": is "2030`},
		{`2030-01-01T00:00:00Z`, `9999-12-31T23:59:59-01:00`, `"expires_at": is out of range`},
		{`"}`, `",}`, "invalid JSON"},
		{`"}`, `"}{}`, "expected the end of the input"},
		{`{`, `[{`, "expected a JSON object"},
	} {
		var decoded Signed
		err := decoded.UnmarshalJSON([]byte(strings.Replace(string(signed.AppendJSON(nil)), test.old, test.replacement, 1)))
		if test.expectedError == "" && (err != nil || decoded != signed) || test.expectedError != "" && (err == nil || !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("%s: error is %v, expected %q", test.replacement, err, test.expectedError)
		}
	}
}

func FuzzUnmarshalJSON(f *testing.F) {
	signed, _ := signExample()
	f.Add(signed.AppendJSON(nil))
	f.Add([]byte(`{"expires_at":"2030-01-01T1:00:00.0Z","pay\u0065r":"\"`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, again Signed
		if decoded.UnmarshalJSON(data) != nil {
			return
		}
		if err := again.UnmarshalJSON(decoded.AppendJSON(nil)); again != decoded || !json.Valid(data) {
			t.Errorf("%q is accepted, and its round trip has the error %v", data, err)
		}
	})
}

func FuzzParseRequest(f *testing.F) {
	f.Add(Request{Amount: 350, ExpiresAt: 1893456000}.FormatURI())
	f.Fuzz(func(t *testing.T, uri string) {
		if request, err := ParseRequest(uri); err == nil {
			if again, err := ParseRequest(request.FormatURI()); again != request {
				t.Errorf("round trip of %q has the error %v", uri, err)
			}
		}
	})
}

func FuzzDecodeAttestations(f *testing.F) {
	f.Add(EncodeAttestations([]Attestation{{Validator: 1, Epoch: 2, LeafIndex: 3, LeafCount: 4, Path: [][32]byte{{5}, {6}}, Signature: Signature{7}}, {}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if attestations, err := DecodeAttestations(encoded); err == nil && !bytes.Equal(EncodeAttestations(attestations), encoded) {
			t.Errorf("round trip of %x differs", encoded)
		}
	})
}

func FuzzDecodeAttestors(f *testing.F) {
	for _, attestors := range [][]uint16{{}, {9, 0, 3}, {1, 1}, {10}} {
		f.Add(EncodeAttestors(attestors))
	}
	f.Fuzz(func(t *testing.T, text string) {
		attestors, err := DecodeAttestors(text, 10)
		if err != nil {
			return
		}
		distinct := map[uint16]bool{}
		for _, validator := range attestors {
			if distinct[validator] || validator >= 10 {
				t.Errorf("%v is accepted", attestors)
			}
			distinct[validator] = true
		}
		if again, _ := DecodeAttestors(EncodeAttestors(attestors), 10); !reflect.DeepEqual(again, attestors) {
			t.Errorf("round trip of %v is %v", attestors, again)
		}
	})
}

func BenchmarkCodec(b *testing.B) {
	signed, _ := signExample()
	encoded, address := signed.AppendJSON(nil), signed.Payer.String()
	for name, run := range map[string]func(){
		"AppendJSON":    func() { signed.AppendJSON(nil) },
		"UnmarshalJSON": func() { _ = signed.UnmarshalJSON(encoded) },
		"ParseAddress":  func() { _, _ = ParseAddress(address) },
		"ReferenceParseAddress": func() {
			_, groups, _, _ := bech32.DecodeGeneric(address)
			_, _ = bech32.ConvertBits(groups, 5, 8, false)
		},
		"ReferenceUnmarshalJSON": func() { _ = json.Unmarshal(encoded, new(map[string]string)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}

func TestResponseJSONMatchesEncodingJSON(t *testing.T) {
	full := Response{PaymentID: ID{1}, Status: StatusRefused, Reason: ReasonExpired, Epoch: 1 << 63, IsContested: true, IsBehindGap: true, IsForgotten: true, IsRepeat: true, Sequence: new(uint64(0)), FirstPaymentID: &ID{7}, FinalAt: time.UnixMilli(1893456000120).UTC(), AgeMillis: 9, Attestations: []byte{0xfb, 0xff}, Rival: &Rival{}}
	for field, value := range reflect.ValueOf(full).Fields() {
		if value.IsZero() {
			t.Errorf("the example lacks the field %s", field.Name)
		}
	}
	for _, response := range []Response{{}, {Status: StatusFinal, Epoch: 3, Attestations: []byte{}}, full} {
		if expected, err := json.Marshal(response); err != nil || !bytes.Equal(response.AppendJSON(nil), expected) {
			t.Errorf("AppendJSON returns %s, expected %s (%v)", response.AppendJSON(nil), expected, err)
		}
	}
}
