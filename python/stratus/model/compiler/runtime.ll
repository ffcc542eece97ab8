; What generated code calls, in place of Numba's runtime.
;
; Arrays and lists come from an arena, zeroed, and all die when the next observation or cell
; begins. So references need no counting, and nothing is left for later code to find.

declare void @fail(i32, i32, i64, i64, i64) noreturn cold nounwind
declare void @flush(i32) nounwind
; It is declared to have no effect, so that a call is dropped if the trigger never uses its fields.
declare i32 @interpolate(i32, i32) nounwind willreturn memory(none)

@arena_next = internal global i32 0
@arena_end = internal global i32 0
@stack_limit = internal global i32 0

; The store is volatile because the host reads it after a trap.
define void @begin_item(i32 %frame, i32 %item, i32 %arena, i32 %end) alwaysinline {
  %progress = inttoptr i32 %frame to ptr
  store volatile i32 %item, ptr %progress
  store i32 %arena, ptr @arena_next
  store i32 %end, ptr @arena_end
  %limit = sub i32 %arena, 131072
  store i32 %limit, ptr @stack_limit
  ret void
}

; The stack grows down from the arena, and the constants lie 256 KiB below. A recursion may use half.
define void @check_stack(i32 %site) alwaysinline {
  %pointer = call ptr @llvm.stacksave()
  %address = ptrtoint ptr %pointer to i32
  %limit = load i32, ptr @stack_limit
  %deep = icmp ult i32 %address, %limit
  br i1 %deep, label %full, label %fine
fine:
  ret void
full:
  call void @fail(i32 0, i32 %site, i64 0, i64 0, i64 0)
  unreachable
}

define ptr @NRT_Allocate(i64 %size) {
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

; A MemInfo is the address of some data, and its size.
%MemInfo = type { ptr, i64 }

define ptr @NRT_MemInfo_varsize_alloc(ptr %info, i64 %size) {
  %data = call ptr @NRT_Allocate(i64 %size)
  %with_data = insertvalue %MemInfo poison, ptr %data, 0
  %whole = insertvalue %MemInfo %with_data, i64 %size, 1
  store %MemInfo %whole, ptr %info
  ret ptr %data
}

define ptr @NRT_MemInfo_varsize_realloc(ptr %info, i64 %size) {
  %old = load %MemInfo, ptr %info
  %old_data = extractvalue %MemInfo %old, 0
  %old_size = extractvalue %MemInfo %old, 1
  %data = call ptr @NRT_MemInfo_varsize_alloc(ptr %info, i64 %size)
  %kept = call i64 @llvm.umin.i64(i64 %size, i64 %old_size)
  call void @llvm.memcpy.p0.p0.i64(ptr %data, ptr %old_data, i64 %kept, i1 false)
  ret ptr %data
}

define ptr @NRT_MemInfo_alloc(i64 %size) {
  %info = call ptr @NRT_Allocate(i64 16)
  call ptr @NRT_MemInfo_varsize_alloc(ptr %info, i64 %size)
  ret ptr %info
}

define ptr @NRT_MemInfo_alloc_aligned(i64 %size, i32 %alignment) {
  %info = call ptr @NRT_MemInfo_alloc(i64 %size)
  ret ptr %info
}

define ptr @NRT_MemInfo_new_varsize_dtor(i64 %size, ptr %destructor) alwaysinline {
  %info = call ptr @NRT_MemInfo_alloc(i64 %size)
  ret ptr %info
}

define ptr @NRT_MemInfo_data_fast(ptr %info) {
  %data = load ptr, ptr %info
  ret ptr %data
}

define void @NRT_incref(ptr %info) alwaysinline {
  ret void
}

define void @NRT_decref(ptr %info) alwaysinline {
  ret void
}

define void @NRT_Free(ptr %data) alwaysinline {
  ret void
}

; Gives an array in C order the strides of its new shape. Refuses an array in any other order.
define i32 @numba_attempt_nocopy_reshape(i64 %axes, ptr %shape, ptr %strides, i64 %new_axes,
                                         ptr %new_shape, ptr %new_strides, i64 %size, i32 %order) {
start:
  br label %check
check:
  %left = phi i64 [ %axes, %start ], [ %axis, %compare ]
  %expected = phi i64 [ %size, %start ], [ %outer, %compare ]
  %checked = icmp eq i64 %left, 0
  br i1 %checked, label %fill, label %compare
compare:
  %axis = sub i64 %left, 1
  %length_at = getelementptr i64, ptr %shape, i64 %axis
  %stride_at = getelementptr i64, ptr %strides, i64 %axis
  %length = load i64, ptr %length_at
  %stride = load i64, ptr %stride_at
  %outer = mul i64 %expected, %length
  %thin = icmp sle i64 %length, 1
  %packed = icmp eq i64 %stride, %expected
  %fine = or i1 %thin, %packed
  br i1 %fine, label %check, label %refuse
fill:
  %new_left = phi i64 [ %new_axes, %check ], [ %new_axis, %assign ]
  %new_stride = phi i64 [ %size, %check ], [ %new_outer, %assign ]
  %filled = icmp eq i64 %new_left, 0
  br i1 %filled, label %done, label %assign
assign:
  %new_axis = sub i64 %new_left, 1
  %new_length_at = getelementptr i64, ptr %new_shape, i64 %new_axis
  %new_stride_at = getelementptr i64, ptr %new_strides, i64 %new_axis
  %new_length = load i64, ptr %new_length_at
  store i64 %new_stride, ptr %new_stride_at
  %new_outer = mul i64 %new_stride, %new_length
  br label %fill
done:
  ret i32 1
refuse:
  ret i32 0
}

; Numba's own names for some math functions.

declare double @tgamma(double)

define double @numba_gamma(double %x) {
  %result = call double @tgamma(double %x)
  ret double %result
}

define double @numba_ldexp(double %x, i32 %n) {
  %result = call double @llvm.ldexp.f64.i32(double %x, i32 %n)
  ret double %result
}

; The backend puts these in place of llvm.copysign. Processors disagree about the sign of a NaN,
; and this is how ordinary arithmetic could see it.

define double @copysign_f64(double %size, double %sign) alwaysinline {
  %is_nan = fcmp uno double %sign, 0.0
  %known = select i1 %is_nan, double 1.0, double %sign
  %result = call double @llvm.copysign.f64(double %size, double %known)
  ret double %result
}

define float @copysign_f32(float %size, float %sign) alwaysinline {
  %is_nan = fcmp uno float %sign, 0.0
  %known = select i1 %is_nan, float 1.0, float %sign
  %result = call float @llvm.copysign.f32(float %size, float %known)
  ret float %result
}
