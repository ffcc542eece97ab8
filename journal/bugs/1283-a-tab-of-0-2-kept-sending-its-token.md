# 1283. A dashboard tab of 0.2.0 kept sending its token

Status: superseded by 1480

Area: security and limits

**How it showed.** A tab had the stored token of 0.2.0's page, and was reloaded at an upgraded node. The new page sent that token itself every second, so whoever took the port next would have got it.

**Cause.** The page makes a login only when a token is pasted, and kept the login under the name that 0.2.0 used for the token.

**Fix.** It keeps the login under a new name, and removes the old entry.

**Test.** `test_a_tab_that_was_signed_in_to_0_2_sends_its_token_no_more`, in Chromium. It fails without the fix.

**Cost.** Such a tab asks its user to sign in once more.
