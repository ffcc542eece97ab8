# 3009. Reads that failed though the commit was there

Status: current

Area: the client

**Who found it.** An outside test of the client, and the audit.

**How it showed.** A field named `θ` raised `UnicodeEncodeError`. A lazy Dataset raised `ExpiredError` if the cluster restarted twice within one read.

**Cause.** The name was not quoted in the query. The lease was taken again only once.

**Fix.** The name is quoted. The lease is taken again for as long as that gives a new path.

**Test.** `test_a_field_with_a_greek_name_is_read`, and `test_a_lazy_dataset_outlives_repeated_restarts_of_the_cluster_within_one_read`.
