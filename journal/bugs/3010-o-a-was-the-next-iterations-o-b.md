# 3010. O-A was the next iteration's O-B

Status: current

Area: the client

**Who found it.** An outside test of the models.

**How it showed.** With a stage that moved the state, the analysis missed by 10 K where the commit fitted exactly. The trigger also saw `state.iteration` as one more.

**Cause.** The node computed diagnostics on the analysis as those of the next iteration's background.

**Fix.** The trigger gets the iteration's own number. After each stage the commit's fields are put back, so that stages fill only scratch fields.

**Test.** `test_on_the_analysis_the_trigger_sees_the_commit_and_its_number`.
