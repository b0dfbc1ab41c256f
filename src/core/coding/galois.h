// GF(16), as the subfield of ISA-L's GF(256). A factor then costs four bits on air, while symbols are
// scaled a byte at a time by the library.
#pragma once

#include "core/base/types.h"

namespace emberline {

using Factor = std::uint8_t;  // 0 to 15; addition is exclusive or, and 1 is one
inline constexpr unsigned factor_bits = 4;
inline constexpr Factor factor_max = 15;

// ISA-L's vector routines are silently wrong on shorter inputs.
inline constexpr std::size_t symbol_bytes_min = 64;

[[nodiscard]] Factor multiply(Factor left, Factor right);
[[nodiscard]] Factor inverse(Factor nonzero);

// sum += factor * symbol. Both have one length, symbol_bytes_min at least.
void add_scaled(std::span<std::uint8_t> sum, Factor factor, ByteView symbol);

struct ScaledSymbol {
    Factor factor = 0;
    ByteView symbol;
};
// The sum of one or more such products. It is quicker than adding them one by one.
[[nodiscard]] Bytes sum_scaled(std::span<const ScaledSymbol> parts);

inline constexpr std::size_t usual_terms_max = 64;  // of a sum; scratch space for more is on the heap

}  // namespace emberline
