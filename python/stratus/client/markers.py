"""What a commit's Dataset and its export carry, so that a lost chunk is not taken for data."""

#: What a reader gets for a lost chunk of integers. It fits 32 bits, and is no usual marker.
LOST_INTEGER = -2_147_461_723
#: An attribute of a commit with integers alone. Nothing else tells its copy from an old export.
NO_EXPORT = "stratus_is_no_export"
