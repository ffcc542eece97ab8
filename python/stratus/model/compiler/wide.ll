; The code generator calls this for a product of 128 bits, which LLVM makes to test for overflow and
; to sum a series. The halves are multiplied in 32-bit pieces, so that this does not call itself.
define i128 @__multi3(i128 %a, i128 %b) {
  %a.low = trunc i128 %a to i64
  %b.low = trunc i128 %b to i64
  %a.top = lshr i128 %a, 64
  %b.top = lshr i128 %b, 64
  %a.high = trunc i128 %a.top to i64
  %b.high = trunc i128 %b.top to i64
  %a0 = and i64 %a.low, u0xFFFFFFFF
  %b0 = and i64 %b.low, u0xFFFFFFFF
  %a1 = lshr i64 %a.low, 32
  %b1 = lshr i64 %b.low, 32
  %p00 = mul i64 %a0, %b0
  %p01 = mul i64 %a0, %b1
  %p10 = mul i64 %a1, %b0
  %p11 = mul i64 %a1, %b1
  %p00.carry = lshr i64 %p00, 32
  %first = add i64 %p10, %p00.carry
  %first.low = and i64 %first, u0xFFFFFFFF
  %first.carry = lshr i64 %first, 32
  %second = add i64 %p01, %first.low
  %second.carry = lshr i64 %second, 32
  %carries = add i64 %first.carry, %second.carry
  %upper = add i64 %p11, %carries
  %cross.a = mul i64 %a.high, %b.low
  %cross.b = mul i64 %a.low, %b.high
  %cross = add i64 %cross.a, %cross.b
  %high = add i64 %upper, %cross
  %low = mul i64 %a.low, %b.low
  %high.wide = zext i64 %high to i128
  %high.placed = shl i128 %high.wide, 64
  %low.wide = zext i64 %low to i128
  %product = or i128 %high.placed, %low.wide
  ret i128 %product
}
