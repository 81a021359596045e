package httplimit

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHTTP1BodyTakesNoHeaderMemory(t *testing.T) {
	body := strings.Repeat("\n", 100_000)
	// The first route reads the body. For the second, net/http discards it.
	for path, expectedStatus := range map[string]int{submitPath + "/batch": http.StatusBadRequest, "/v1/unknown": http.StatusNotFound} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(nil)
			server := f.servePipes(t, 1000)
			var socket io.ReadWriter
			for range 64 {
				socket = server.dialClient(1)
				_, err := fmt.Fprintf(socket, "POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
				require.NoError(t, err)
				response, err := http.ReadResponse(bufio.NewReader(socket), nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, expectedStatus, response.StatusCode)
			}
			synctest.Wait()
			require.Zero(t, f.headerMemory.GetTotal())

			_, err := io.WriteString(socket, "GET /livez HTTP/1.1\r\n"+strings.Repeat("a:\r\n", 4000))
			require.NoError(t, err)
			synctest.Wait()
			require.Positive(t, f.headerMemory.GetTotal(), "the headers of the next request count again")
		})
	}
}
