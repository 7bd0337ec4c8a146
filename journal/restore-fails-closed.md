# A restore past a damaged value gives back no right

**Status:** stands.

## The problem

If no image has a sound copy of some value, a restore goes back to before it, and carries over what is sound of later topics, schemas and groups.
Users and ACLs were not carried over. So damage to an unrelated topic's value brought back a deleted user, or took away a confirmed denial. The manual said so, and no test showed it.

## Options

| Option | Verdict |
|---|---|
| Warn in the account | That is what it did. Nodes serve reads before anybody has read the account |
| Take each account's newest sound value | No. The lost value may be the very one with the denial |
| Shut everybody out | No. One bad byte in a topic would stop every client |
| Take the accounts that the newest image lists, and deny everything to those whose value is lost | Chosen |

Accounts do not depend on each other, so they can be carried over one by one. A lost one gets no password and ordinary deny ACLs, which `tarn acl` lists and deletes.

## What it costs

If the lost value is that of `User:*`, all but the super users are denied until an operator acts. If it is the only super user's, `tarn user set` through the catalog lets them in again.
A change that only lost images had is still undone: nothing is left that tells of it.
