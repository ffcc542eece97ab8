; What generated code calls.
;
; Arrays and lists come from an arena, zeroed, and all die when the next observation or cell
; begins. So references need no counting, and nothing is left for later code to find.

declare void @fail(i32, i32, i64, i64, i64) noreturn cold nounwind
declare void @flush(i32) nounwind
; It is declared to have no effect, so that a call is dropped if the trigger never uses its fields.
declare i32 @interpolate(i32, i32) nounwind willreturn memory(none)
declare i32 @linear_algebra(ptr, i32, ptr, ptr, i32, i32, i32) nounwind memory(argmem: readwrite)
declare i32 @row(i32) nounwind willreturn memory(none)
declare <4 x float> @narrow_pair(<2 x double>) nounwind willreturn memory(none)

@arena_start = internal global i32 0
@arena_next = internal global i32 0
@arena_end = internal global i32 0

; The store is volatile because the host reads it after a trap.
define internal void @begin_item(i32 %frame, i32 %item, i32 %arena, i32 %end) alwaysinline {
  %progress = inttoptr i32 %frame to ptr
  store volatile i32 %item, ptr %progress
  store i32 %arena, ptr @arena_start
  store i32 %arena, ptr @arena_next
  store i32 %end, ptr @arena_end
  ret void
}

; The stack grows down from the arena, and the constants lie 256 KiB below that. Nothing else
; keeps a recursion out of them, so each recursive call first asks whether half is still free.
define internal i1 @has_stack() alwaysinline {
  %pointer = call ptr @llvm.stacksave()
  %address = ptrtoint ptr %pointer to i32
  %top = load i32, ptr @arena_start
  %used = sub i32 %top, %address
  %enough = icmp ult i32 %used, 131072
  ret i1 %enough
}

define internal noalias ptr @allocate(i64 %size) noinline nounwind {
  %next = load i32, ptr @arena_next
  %end = load i32, ptr @arena_end
  %left = sub i32 %end, %next
  %left64 = zext i32 %left to i64
  %fits = icmp ule i64 %size, %left64
  br i1 %fits, label %take, label %full
take:
  %size32 = trunc i64 %size to i32
  %padded = add i32 %size32, 15
  %taken = and i32 %padded, -16
  %after = add i32 %next, %taken
  store i32 %after, ptr @arena_next
  %data = inttoptr i32 %next to ptr
  call void @llvm.memset.p0.i32(ptr %data, i8 0, i32 %size32, i1 false)
  ret ptr %data
full:
  call void @fail(i32 3, i32 -1, i64 0, i64 0, i64 0)
  unreachable
}

; Adds an item to a list, as `lists.py` lays one out, and returns the item's index.
define internal i64 @grow_list(ptr %list, i64 %item_bytes) nounwind {
  %capacity_at = getelementptr inbounds i8, ptr %list, i32 8
  %items_at = getelementptr inbounds i8, ptr %list, i32 16
  %length = load i64, ptr %list
  %capacity = load i64, ptr %capacity_at
  %longer = add i64 %length, 1
  store i64 %longer, ptr %list
  %fits = icmp slt i64 %length, %capacity
  br i1 %fits, label %done, label %move
move:
  %doubled = shl i64 %capacity, 1
  %larger = call i64 @llvm.smax.i64(i64 %doubled, i64 8)
  %size = mul i64 %larger, %item_bytes
  %new = call ptr @allocate(i64 %size)
  %old = load ptr, ptr %items_at
  %kept = mul i64 %length, %item_bytes
  %kept32 = trunc i64 %kept to i32
  call void @llvm.memcpy.p0.p0.i32(ptr %new, ptr %old, i32 %kept32, i1 false)
  store ptr %new, ptr %items_at
  store i64 %larger, ptr %capacity_at
  br label %done
done:
  ret i64 %length
}
