# 12012. A tag that moved during a read gave `ExpiredError`

Status: current

Area: the client

**How it showed.** It was on the list of open bugs with no test, which does not say who found it. `read(tag)` could raise if another client moved that tag.

**Cause.** A node looks the tag up and then leases its commit, which may expire in between.

**Fix.** The client asks again for as long as the tag keeps changing. Bare HTTP must do that itself.

**Test.** `test_a_tag_that_moves_while_its_commit_is_leased_is_looked_up_again`.
