package workload

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// KB270
func TestStrayQuotesHideNoRowOfATrace(t *testing.T) {
	for _, content := range []string{
		"time_ms,payer,payee,amount,group\n1,0,1,5,\"\n2,0,1,5,\"\n",
		"note,time_ms,payer,payee,amount,group\n\",1,0,1,5\n\",2,0,1,5\n",
		"time_ms,payer,payee,amount,group,note\n1,0,1,5,,\"a\n2,0,1,5,,b\"\n",
	} {
		_, err := ReadTrace(strings.NewReader(content))
		assert.ErrorContains(t, err, "line 2: a quoted value continues", "%q", content)
	}
	trace, err := ReadTrace(strings.NewReader("time_ms,payer,payee,amount,group,note\n1,0,1,5,,\"a\n2, b, c, d\"\n"))
	assert.NoError(t, err)
	assert.Len(t, trace, 1)
}
