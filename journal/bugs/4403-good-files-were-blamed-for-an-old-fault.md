# 4403. Good files were blamed for a state that was spoilt long ago

Status: current

Area: the cycling service

**Who found it.** An outside test of the cycling service.

**How it showed.** A value of -9999 spoilt a cell. Once the sound commits had expired, each good file at that cell was set aside. With `--export` that happened too, if any other input had come between.

**Cause.** A suspect was tried only on states that the bad input had already reached.

**Fix.** The service keeps a copy of the first state that it sees, and tries a suspect on that too. A suspect that began before the oldest commit is no longer believed untried.

**Test.** `test_no_good_file_is_blamed_for_a_state_spoilt_long_ago`.

**Cost.** One export at the first start, unless it needs over a quarter of the free disk. A file that fails only on later states stops the service, though it may be the bad one. An upgraded service has only the oldest commit of that day.
