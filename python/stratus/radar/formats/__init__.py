"""One reader for each format. Each takes codes, packing and geometry from the file's own headers.

A reader raises `NotImplementedError` for a sound file of a kind that is not read. Any other error
means that the file is damaged. Journal entry 1460 says why no library does this reading.
"""
