; Linked and inlined after optimising. This is the one form that LLVM turns into WebAssembly's
; f32x4.demote_f64x2_zero, and its optimiser would simplify it into two scalar conversions.

define linkonce_odr <4 x float> @narrow_pair(<2 x double> %pair) alwaysinline {
  %padded = shufflevector <2 x double> %pair, <2 x double> zeroinitializer,
                          <4 x i32> <i32 0, i32 1, i32 2, i32 3>
  %narrow = fptrunc <4 x double> %padded to <4 x float>
  ret <4 x float> %narrow
}
