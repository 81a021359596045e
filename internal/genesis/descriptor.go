package genesis

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"voltra.dev/voltra/internal/inputfile"
)

// LoadDescriptors reads one Validator from each file. The result is sorted by public key,
// so it does not depend on the order of paths.
func LoadDescriptors(paths []string) ([]Validator, error) {
	var validators []Validator
	pathsByValue := map[string]string{}
	for _, path := range paths {
		validator, err := loadDescriptor(path)
		if err != nil {
			return nil, fmt.Errorf("descriptor %s: %w", path, err)
		}
		for _, value := range []string{
			fmt.Sprintf("public_key %x", validator.PublicKey), fmt.Sprintf("transport_key %x", validator.TransportKey),
			"address " + strings.ToLower(validator.Address),
		} {
			if other, isRepeated := pathsByValue[value]; isRepeated {
				return nil, fmt.Errorf("descriptors %s and %s have the same %s", other, path, value)
			}
			pathsByValue[value] = path
		}
		validators = append(validators, validator)
	}
	slices.SortFunc(validators, func(a, b Validator) int { return bytes.Compare(a.PublicKey[:], b.PublicKey[:]) })
	return validators, nil
}

const maxDescriptorBytes = 64 << 10

func loadDescriptor(path string) (validator Validator, err error) {
	encoded, err := inputfile.ReadText(path, maxDescriptorBytes)
	if err != nil {
		return Validator{}, err
	}
	if err := json.Unmarshal(encoded, &validator); err != nil {
		return Validator{}, err
	}
	host, port, err := net.SplitHostPort(validator.Address)
	if number, _ := strconv.Atoi(port); err != nil || host == "" || net.ParseIP(host).IsUnspecified() || number < 1 || number > 65535 {
		return Validator{}, fmt.Errorf("address is %q, expected the host:port at which the other validators reach this one", validator.Address)
	}
	point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&validator.PublicKey))
	if err != nil || point.IsSmallOrder() || !point.IsTorsionFree() {
		return Validator{}, errors.New("public_key is not a valid Ed25519 public key")
	}
	return validator, nil
}
