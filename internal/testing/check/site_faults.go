package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// siteRoundTrip lies between the nodes of the two sites. Clients are near both.
const siteRoundTrip = 80 * time.Millisecond

// SiteNames are the sites of a cluster with Options.HasSites. The first starts as the primary one.
var SiteNames = []string{"a", "b"}

func getOtherSite(site string) string { return SiteNames[1-slices.Index(SiteNames, site)] }

func (c *faultyCluster) listSiteNodes(site string) []int {
	return slices.DeleteFunc(c.listMembers(), func(index int) bool { return c.ListNodes()[index].Site != site })
}

// listPrimaryNodes returns all members of a cluster without sites.
func (c *faultyCluster) listPrimaryNodes() []int {
	c.mutex.Lock()
	site := c.primarySite
	c.mutex.Unlock()
	return c.listSiteNodes(site)
}

// createStandbySite returns once the second site has a complete copy.
func (c *faultyCluster) createStandbySite(ctx context.Context) error {
	c.GetNetwork().SetDistance(c.listSiteNodes(SiteNames[0]), c.listSiteNodes(SiteNames[1]), siteRoundTrip)
	if err := c.setStandbySite(ctx, SiteNames[1]); err != nil {
		return err
	}
	_, err := c.awaitHealth(ctx)
	return err
}

func (c *faultyCluster) setStandbySite(ctx context.Context, site string) error {
	return c.callAdmin(ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.SetConfig(ctx, &rootdiffv1.SetConfigRequest{StandbySite: &site})
		return err
	})
}

func (f *injection) cutSiteLink() error {
	f.GetNetwork().Partition(f.listSiteNodes(SiteNames[0]), f.listSiteNodes(SiteNames[1]))
	f.sleepBetween(0, 8*time.Second)
	f.holdFault()
	return nil
}

// switchSites meets a kill or a cut link two times in three, and is sometimes reversed.
func (f *injection) switchSites() error {
	site := f.status.Config.StandbySite
	err := f.startSwitchover(site)
	f.sleepBetween(0, 3*time.Second)
	switch f.random.IntN(3) {
	case 0:
		f.addDetail("with a kill")
		err = errors.Join(err, f.continueWrites(f.killMinority))
	case 1:
		f.addDetail("with a cut link")
		err = errors.Join(err, f.continueWrites(f.cutSiteLink))
		f.GetNetwork().Heal()
	}
	if f.random.IntN(4) == 0 {
		site = getOtherSite(site)
		err = errors.Join(err, f.startSwitchover(site))
	}
	if err != nil {
		return err
	}
	return f.callAdmin(f.ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		status, err := admin.Status(ctx, &rootdiffv1.StatusRequest{})
		if err == nil && (status.Config.PrimarySite != site || status.Standby.GetSwitchingGroupCount() > 0) {
			return fmt.Errorf("the switchover to %s is incomplete: %v, %v, %v", site, status.Config, status.Standby, status.Shards)
		}
		return err
	})
}

func (f *injection) startSwitchover(site string) error {
	f.addDetail("to %s", site)
	return f.callAdmin(f.ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.SwitchOver(ctx, &rootdiffv1.SwitchOverRequest{Site: site})
		return err
	})
}

// loseSite destroys a site, usually the primary one, and rebuilds it as the standby site. Like loseQuorum, it loses no write.
func (f *injection) loseSite() error {
	site := f.status.Config.PrimarySite
	if f.damagedNode >= 0 {
		site = f.ListNodes()[f.damagedNode].Site
	} else if f.random.IntN(4) == 0 {
		site = getOtherSite(site)
	}
	f.addDetail("site %s", site)
	if err := f.loseNodes(f.listSiteNodes(site), &rootdiffv1.RecoverRequest{LostSite: site}); err != nil {
		return err
	}
	return f.setStandbySite(f.ctx, site)
}
