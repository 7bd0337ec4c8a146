package kafka

// DescribeAcls, CreateAcls and DeleteAcls, versions 1 to 3.
//
//   - An ACL that could never apply, such as one for a host name, is refused.
//   - The valid ACLs of one request are added all or none, and so are its deletions.

import (
	"cmp"
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
)

// maxFilters bounds the work and the reply of one DeleteAcls.
const maxFilters = 256

var errFilters = refusal{kerr.InvalidRequest, "too many filters in one request"}

func filterOf(f kmsg.DeleteACLsRequestFilter) access.Filter {
	return access.Filter{
		Principal: f.Principal, Host: f.Host, Name: f.ResourceName, Permission: access.Permission(f.PermissionType),
		Operation: access.Operation(f.Operation), Kind: access.Kind(f.ResourceType), Pattern: access.Pattern(f.ResourcePatternType),
	}
}

// manage does something with the newest users and ACLs, if who may.
func (s *Server) manage(ctx context.Context, who *caller, op access.Operation, do func(context.Context) error) error {
	who.nextChange()
	if err := s.toManage(who, op); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, changeLimit)
	defer cancel()
	return do(ctx)
}

func (s *Server) describeACLs(ctx context.Context, who *caller, req *kmsg.DescribeACLsRequest) *kmsg.DescribeACLsResponse {
	resp := new(kmsg.DescribeACLsResponse)
	if resp.ErrorCode, resp.ErrorMessage = explained(s.manage(ctx, who, access.Describe, s.cfg.Users.Sync)); resp.ErrorCode != 0 {
		return resp
	}
	filter := filterOf(kmsg.DeleteACLsRequestFilter{
		ResourceType: req.ResourceType, ResourceName: req.ResourceName, ResourcePatternType: req.ResourcePatternType,
		Principal: req.Principal, Host: req.Host, Operation: req.Operation, PermissionType: req.PermissionType,
	})
	places := map[access.ACL]int{}
	for _, a := range s.cfg.Users.Current().ACLs() {
		if !filter.Selects(a) {
			continue
		}
		resource := access.ACL{Kind: a.Kind, Pattern: a.Pattern, Name: a.Name}
		i, seen := places[resource]
		if !seen {
			i, places[resource] = len(resp.Resources), len(resp.Resources)
			resp.Resources = append(resp.Resources, kmsg.DescribeACLsResponseResource{
				ResourceType: kmsg.ACLResourceType(a.Kind), ResourceName: a.Name, ResourcePatternType: kmsg.ACLResourcePatternType(a.Pattern),
			})
		}
		resp.Resources[i].ACLs = append(resp.Resources[i].ACLs, kmsg.DescribeACLsResponseResourceACL{
			Principal: a.Principal, Host: a.Host, Operation: kmsg.ACLOperation(a.Operation), PermissionType: kmsg.ACLPermissionType(a.Permission),
		})
	}
	return resp
}

func (s *Server) createACLs(ctx context.Context, who *caller, req *kmsg.CreateACLsRequest) *kmsg.CreateACLsResponse {
	invalid := make([]error, len(req.Creations))
	failed := s.manage(ctx, who, access.Alter, func(ctx context.Context) error {
		var valid []access.ACL
		for i, c := range req.Creations {
			a := access.ACL{
				Principal: c.Principal, Host: c.Host, Name: c.ResourceName, Permission: access.Permission(c.PermissionType),
				Operation: access.Operation(c.Operation), Kind: access.Kind(c.ResourceType), Pattern: access.Pattern(c.ResourcePatternType),
			}
			if invalid[i] = a.Validate(); invalid[i] == nil {
				valid = append(valid, a)
			}
		}
		return changeTarget(ctx, target{kind: allACLs}, func(ctx context.Context) error { return s.cfg.Users.AddACLs(ctx, valid...) })
	})
	resp := &kmsg.CreateACLsResponse{Results: make([]kmsg.CreateACLsResponseResult, len(invalid))}
	for i, err := range invalid {
		resp.Results[i].ErrorCode, resp.Results[i].ErrorMessage = explained(cmp.Or(err, failed))
	}
	return resp
}

func (s *Server) deleteACLs(ctx context.Context, who *caller, req *kmsg.DeleteACLsRequest) *kmsg.DeleteACLsResponse {
	var deleted [][]access.ACL
	failed := s.manage(ctx, who, access.Alter, func(ctx context.Context) error {
		if len(req.Filters) > maxFilters {
			return errFilters
		}
		var filters []access.Filter
		for _, f := range req.Filters {
			filters = append(filters, filterOf(f))
		}
		return changeTarget(ctx, target{kind: allACLs}, func(ctx context.Context) (err error) {
			deleted, err = s.cfg.Users.DeleteACLs(ctx, filters...)
			return err
		})
	})
	resp := &kmsg.DeleteACLsResponse{Results: make([]kmsg.DeleteACLsResponseResult, len(req.Filters))}
	for i := range resp.Results {
		result := &resp.Results[i]
		if result.ErrorCode, result.ErrorMessage = explained(failed); failed != nil {
			continue
		}
		for _, a := range deleted[i] {
			result.MatchingACLs = append(result.MatchingACLs, kmsg.DeleteACLsResponseResultMatchingACL{
				ResourceType: kmsg.ACLResourceType(a.Kind), ResourceName: a.Name, ResourcePatternType: kmsg.ACLResourcePatternType(a.Pattern),
				Principal: a.Principal, Host: a.Host, Operation: kmsg.ACLOperation(a.Operation), PermissionType: kmsg.ACLPermissionType(a.Permission),
			})
		}
	}
	return resp
}
