package schema

import "github.com/ledgerline/ledgerline/api"

// MaxNameBytes is the length of the longest name that a table, an index, a node or an API key could have.
const MaxNameBytes = 255

// CheckAlter refuses a change that no catalog would make. The answer is the same at every try, so it need not be logged.
func CheckAlter(req *api.AlterRequest) error {
	switch c := req.GetChange().(type) {
	case *api.AlterRequest_CreateTable:
		return CheckTable(c.CreateTable)
	case *api.AlterRequest_CreateIndex:
		return first(checkLengths(c.CreateIndex.GetName().GetTable()), CheckIndex(nil, c.CreateIndex))
	}
	for _, x := range []*api.IndexName{req.GetDropIndex(), req.GetPauseBuild(), req.GetResumeBuild(), req.GetSpread().GetName()} {
		if err := checkLengths(x.GetTable(), x.GetIndex()); err != nil {
			return err
		}
	}
	return checkLengths(req.GetDropTable(), req.GetSetReplicas().GetTable(), req.GetDrainNode(), req.GetUndrainNode(),
		req.GetCreateApiKey().GetName(), req.GetRevokeApiKey())
}

func checkLengths(names ...string) error {
	for _, name := range names {
		if len(name) > MaxNameBytes {
			return invalid("the name that begins %.32q has %d bytes, and nothing has a name of over %d", name, len(name), MaxNameBytes)
		}
	}
	return nil
}
