package storage

import "errors"

// CloseAsCrashed leaves the files as SIGKILL does.
func (s *Store) CloseAsCrashed() error {
	_ = s.recordFailure(errors.New("the test ends the session"))
	return s.Close()
}
