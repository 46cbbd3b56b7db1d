// Asks Highway for the AVX-512 of Ice Lake and Zen 4 too. Include it before Highway's headers.
//
// Highway 1.0 lets the compiler use AVX-VNNI there, which those processors lack. Clang then does so
// unasked, and the program dies of an illegal instruction. GCC does not, as a test makes sure.
#pragma once

#ifndef __clang__
#define HWY_WANT_AVX3_DL
#endif
