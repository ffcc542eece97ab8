# 10001. A fourth copy stayed while a room was out

Status: current

Area: copies and disks

**How it showed.** Two of 1,500 fresh seeds of the simulator failed with "has 4 copies". In both, one of two rooms was down for good. Nothing was lost.

**Cause.** A holder gave up its copy only if the others lacked none. While a room is out, every value lacks one there. So the fourth copies that repair, a late twin or a hedged upload had made
stayed in the other room, whose disks had just taken all the data. No space was reserved for them.

**Fix.** A copy also goes if three others answer, and it is in the same room as they are. A copy in the room that is out always stays.

**Test.** `while_a_room_is_out_a_fourth_copy_is_given_up_only_in_the_other`. Both seeds pass with only this change.
