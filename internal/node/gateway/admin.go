package gateway

import (
	"encoding/json"
	"net/http"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// maxAdminFormBytes admits the longest prefix in percent-encoding.
const maxAdminFormBytes = 16 << 10

// readAdminForm authorizes a request, which the embedded client then makes with the node's rights.
func (e *httpCall) readAdminForm() error {
	if err := auth.GetPrincipal(e.request.Context()).CheckRight(auth.Admin); err != nil {
		e.discardBody()
		return err
	}
	_, err := e.readForm(maxAdminFormBytes)
	return err
}

// writeMessage sends response as the commands print it in JSON, unless err is set.
func (e *httpCall) writeMessage(response proto.Message, err error) error {
	if err != nil {
		return err
	}
	body, err := json.Marshal(jsonform.ConvertMessage(response.ProtoReflect()))
	if err == nil {
		e.writeJSON(http.StatusOK, body)
	}
	return err
}

func (g *Gateway) serveListExpiryRules(e *httpCall) error {
	if err := e.readAdminForm(); err != nil {
		return err
	}
	if err := e.query.finish(); err != nil {
		return err
	}
	rules, err := g.client.ListExpiryRules(e.request.Context())
	return e.writeMessage(&rootdiffv1.ListExpiryRulesResponse{Rules: rules}, err)
}

func (g *Gateway) serveAddExpiryRule(e *httpCall) error {
	if err := e.readAdminForm(); err != nil {
		return err
	}
	rule := &rootdiffv1.ExpiryRule{Prefix: []byte(e.query.takeString("prefix")), Field: e.query.takeText("field")}
	if text, found := e.query.takeOptional("rate"); found {
		if rule.Rate = uint32(e.query.parseNumber("rate", text, 32)); rule.Rate == 0 {
			e.query.fail("rate is 0, expected at least 1")
		}
	}
	if err := e.query.finish(); err != nil {
		return err
	}
	return e.writeMessage(g.client.AddExpiryRule(e.request.Context(), rule))
}

func (g *Gateway) serveRemoveExpiryRule(e *httpCall) error {
	if err := e.readAdminForm(); err != nil {
		return err
	}
	prefix := []byte(e.query.takeString("prefix"))
	if e.hasBody() {
		e.query.fail("the DELETE request has a body, expected prefix in the URL")
	}
	if err := e.query.finish(); err != nil {
		return err
	}
	return e.writeMessage(new(rootdiffv1.RemoveExpiryRuleResponse), g.client.RemoveExpiryRule(e.request.Context(), prefix))
}

func (g *Gateway) serveSeek(e *httpCall) error {
	if err := e.readAdminForm(); err != nil {
		return err
	}
	if err := auth.GetPrincipal(e.request.Context()).CheckRight(auth.Read); err != nil {
		return err
	}
	options := client.SeekOptions{Group: e.query.takeText("group"), To: e.query.takeTime("to")}
	if e.query.values.Has("instance") {
		options.Instance = new(e.query.takeText("instance"))
	}
	if err := e.query.finish(); err != nil {
		return err
	}
	consumers, err := g.client.SeekGroup(e.request.Context(), options)
	return e.writeMessage(&rootdiffv1.SeekConsumerResponse{Consumers: consumers}, err)
}
