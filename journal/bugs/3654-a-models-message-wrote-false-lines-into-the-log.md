# 3654. A model's message wrote false lines into the log

Status: current

Area: security and limits

- **Found by.** An outside test of the operator's tools.
- **How it showed.** A line break in the text of a `raise` began a line that looked like another user's change.
- **Cause.** The log's library does not quote a field named `message`, nor text that is formatted into one.
- **Fix.** The text format escapes control characters in every event, and failures are logged in the quoted field `reason`.
- **Test.** `test_a_models_message_stays_quoted_on_one_line_of_the_log`.
