# 3757. A Dataset expires less than 60 s after its last read

Status: current

Area: copies and disks

- **Who found it:** An outside test of the clients.
- **Class:** other promise, in plain use; the window is 5 s wide
- **Promise:** P6
- **What a user sees:** A Dataset is read 4.5 s after it was opened, and again 58 s later. Its commit is past the retention by then, and the second read is an `ExpiredError`.
- **Cause:** `client/lease.py:109`: reads within `FRESH_S` of the pin renew nothing, and the lease is not longer by that much.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it reads first after 5.5 s.
- **Fix:** A lease lasts 65 s from its renewal, and the client counts its five seconds from before its request. A node skips renewals for as long, which an outside recording of clients' requests had found with xarray.
- **Test:** `a_lease_lasts_a_minute_after_a_read_that_did_not_renew_it`.
