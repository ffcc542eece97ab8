# 3652. An unset variable in --scratch put all copies in one folder

Status: current

Area: tools for operators

- **Found by.** An outside test of the operator's tools.
- **How it showed.** `--scratch '$LOCAL'` made a folder of that name in the job's shared working folder.
- **Cause.** `os.path.expandvars` leaves an unknown variable as it is.
- **Fix.** A machine refuses a variable that is unset or empty.
- **Test.** `test_scratch_needs_each_of_its_variables`.
