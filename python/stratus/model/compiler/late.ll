; Linked and inlined after optimising.

; This is the one form that LLVM turns into WebAssembly's f32x4.demote_f64x2_zero, and its
; optimiser would simplify it into two scalar conversions.
define linkonce_odr <4 x float> @narrow_pair(<2 x double> %pair) alwaysinline {
  %padded = shufflevector <2 x double> %pair, <2 x double> zeroinitializer,
                          <4 x i32> <i32 0, i32 1, i32 2, i32 3>
  %narrow = fptrunc <4 x double> %padded to <4 x float>
  ret <4 x float> %narrow
}

; A Gaussian weight calls `exp` for every cell, and a call to the host is slow. This function does
; the same arithmetic as the host's (fdlibm's), in the same order. It still calls the host for tiny,
; huge and NaN arguments, and near ln(2) / 2, where fdlibm rounds `k` differently. During
; optimisation the call is LLVM's intrinsic instead, which can be hoisted out of a loop.
define linkonce_odr double @inline_exp(double %x) alwaysinline {
  %bits = bitcast double %x to i64
  %unsigned = shl i64 %bits, 1
  %high = lshr i64 %unsigned, 33
  %above_tiny = sub i64 %high, u0x3E300001
  %ordinary = icmp ult i64 %above_tiny, u0x02500000
  br i1 %ordinary, label %sized, label %host, !prof !0
sized:
  %clear = icmp ne i64 %high, u0x3FD62E42
  br i1 %clear, label %here, label %host, !prof !0
here:
  ; x = k ln(2) + r
  %octaves = fmul double %x, 1.44269504088896338700e+00
  %half = call double @llvm.copysign.f64(double 0.5, double %x)
  %beyond = fadd double %octaves, %half
  %k = call double @llvm.trunc.f64(double %beyond)
  %whole = fmul double %k, 6.93147180369123816490e-01
  %hi = fsub double %x, %whole
  %lo = fmul double %k, 1.90821492927058770002e-10
  %r = fsub double %hi, %lo
  ; c = r - r^2 P(r^2)
  %rr = fmul double %r, %r
  %m5 = fmul double %rr, 4.13813679705723846039e-08
  %p4 = fadd double %m5, -1.65339022054652515390e-06
  %m4 = fmul double %rr, %p4
  %p3 = fadd double %m4, 6.61375632143793436117e-05
  %m3 = fmul double %rr, %p3
  %p2 = fadd double %m3, -2.77777777770155933842e-03
  %m2 = fmul double %rr, %p2
  %p1 = fadd double %m2, 1.66666666666666019037e-01
  %m1 = fmul double %rr, %p1
  %c = fsub double %r, %m1
  ; exp(r) = 1 + (r c / (2 - c) - lo + hi)
  %rc = fmul double %r, %c
  %under = fsub double 2.0, %c
  %ratio = fdiv double %rc, %under
  %less = fsub double %ratio, %lo
  %rest = fadd double %less, %hi
  %y = fadd double %rest, 1.0
  ; Adding 2^52 + 1023 leaves the exponent of 2^k in the low bits.
  %biased = fadd double %k, 4503599627371519.0
  %exponent = bitcast double %biased to i64
  %power_bits = shl i64 %exponent, 52
  %power = bitcast i64 %power_bits to double
  %result = fmul double %y, %power
  ret double %result
host:
  %hosts = call double @llvm.exp.f64(double %x) nobuiltin
  ret double %hosts
}

!0 = !{!"branch_weights", i32 2000, i32 1}
