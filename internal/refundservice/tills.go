package refundservice

// A directory has one file NAME.json for each till. A token is the name, a point and a random secret.
// Each request reads its file, so adding or deleting one needs no restart.

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/payment"
)

const maxTillFileBytes = 4096

// tillNamePattern has no upper case, because a file system can ignore case, and a till would then have several limits.
var tillNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,63}$`)

var errUnknownToken = errors.New("the bearer token is not that of a till")

type tillFile struct {
	TokenHash  payment.Hash `json:"token_sha256"`
	DailyLimit string       `json:"daily_limit"` // such as 500.00
}

// AddTill creates the file of a till, and passes its token to storeToken. It removes the file if that fails.
func AddTill(directory string, till client.Till, storeToken func(string) error) error {
	if !tillNamePattern.MatchString(till.Name) {
		return fmt.Errorf("the till's name is %.70q, expected up to 64 lower-case letters, digits, - and _", till.Name)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	token := till.Name + "." + rand.Text()
	encoded, err := json.MarshalIndent(tillFile{sha256.Sum256([]byte(token)), payment.FormatAmount(till.DailyLimit)}, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(directory, till.Name+".json")
	if err := atomicfile.Create(path, 0o600, append(encoded, '\n')); err != nil {
		return err
	}
	if err := storeToken(token); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func findTill(directory, token string) (client.Till, error) {
	name, _, _ := strings.Cut(token, ".")
	if !tillNamePattern.MatchString(name) {
		return client.Till{}, errUnknownToken
	}
	path := filepath.Join(directory, name+".json")
	content, err := inputfile.ReadText(path, maxTillFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return client.Till{}, errUnknownToken
	} else if err != nil {
		return client.Till{}, err
	}
	var file tillFile
	if err := json.Unmarshal(content, &file); err != nil {
		return client.Till{}, fmt.Errorf("%s: %w", path, err)
	}
	if hash := sha256.Sum256([]byte(token)); subtle.ConstantTimeCompare(hash[:], file.TokenHash[:]) == 0 {
		return client.Till{}, errUnknownToken
	}
	limit, err := payment.ParseAmount(file.DailyLimit)
	if err != nil && !errors.Is(err, payment.ErrZeroAmount) {
		return client.Till{}, fmt.Errorf("%s: daily_limit: %w", path, err)
	}
	return client.Till{Name: name, DailyLimit: limit, HasZeroLimit: limit == 0}, nil
}
