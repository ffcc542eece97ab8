# 3657. The table decoder could read the cluster's secrets

Status: current

Area: security and limits

- **Found by.** A reading of SECURITY.md.
- **How it showed.** Any write token feeds the Arrow and Parquet readers, which ran with access to `ca.key`. No exploit is known.
- **Cause.** The decoder's process had only limits on resources.
- **Fix.** A seccomp filter, built by `seccompiler`, allows only memory, the open pipes and the process's own limits and signals. Landlock would need a newer kernel than many clusters have. A kernel without seccomp filters runs the decoder as before. The model compiler is not confined.
- **Test.** `test_a_decoder_has_a_filter_that_its_node_lacks`, `a_confined_thread_can_allocate_but_opens_no_file_or_socket`.
- **Cost.** One filter is installed for each decoder. That was not timed.
