package console

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/paymentcsv"
	"github.com/cuvane/cuvane/internal/business/settlement"
)

var exportHeader = slices.Concat(paymentcsv.Header, []string{"payee_name", "approver_names"})

// exportDay returns the rows of the payments that became final on one UTC day. The page joins a month from such parts,
// because a session's proof is valid for only minutes. The part with the parameter header starts the file.
func (c *caller) exportDay(request *http.Request) (any, error) {
	ctx := request.Context()
	day, err := time.Parse(time.DateOnly, request.FormValue("day"))
	if err != nil {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "day %.80q must have the form YYYY-MM-DD", request.FormValue("day"))
	}
	directory, err := c.fetchDirectory(ctx)
	if err != nil {
		return nil, err
	}
	getFormerPeople := sync.OnceValues(func() (formerPeople, error) { return c.fetchFormerPeople(ctx, 0) })
	export := paymentcsv.Export{Client: c.Client, Business: c.Business, Header: exportHeader}
	export.Payments = func(yield func(api.Payment, error) bool) {
		for payment, err := range c.Client.ListPayments(c.Business, api.PaymentFilter{Since: day, Until: day.AddDate(0, 0, 1)}).All(ctx) {
			if (err != nil || payment.Status.IsFinal()) && !yield(payment, err) {
				return
			}
		}
	}
	export.FormatRow = func(_ context.Context, transfer *settlement.Transfer) ([]string, error) {
		var approvers []string
		for _, key := range transfer.Payment.ApprovedBy {
			name, isNamed := directory.People[key]
			if !isNamed {
				former, err := getFormerPeople()
				if err != nil {
					return nil, err
				}
				name, isNamed = former.People[key]
			}
			if isNamed {
				approvers = append(approvers, name)
			}
		}
		return append(paymentcsv.FormatRow(transfer), directory.PayeeNames[transfer.Payment.Intent.Payee], strings.Join(approvers, " ")), nil
	}
	return bodyWriter(func(body io.Writer) error {
		if request.FormValue("header") != "" {
			if err := export.WriteHeader(body, true); err != nil {
				return err
			}
		}
		return export.WriteRows(ctx, body, func(int) {})
	}), nil
}
