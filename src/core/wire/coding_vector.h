// Says on air which combination a frame's symbol is. Most factors are never sent: a sender gives each row
// that it mixes in the factor that both ends derive from the frame's origin and the row's pivot.
#pragma once

#include "core/base/bits.h"
#include "core/coding/fragment.h"
#include "core/wire/frame_cipher.h"

namespace emberline {

using CodingVectorTerms = boost::container::small_vector<Term, 64>;

// Never zero.
[[nodiscard]] Factor implied_factor(const Origin& origin, Column column);

void write_coding_vector(BitWriter& out, const Origin& origin, std::span<const Term> terms);
[[nodiscard]] CodingVectorTerms read_coding_vector(BitReader& in, const Origin& origin);

// A generation, relative to the frame's own.
void write_generation(BitWriter& out, const Origin& origin, Generation generation);
[[nodiscard]] Generation read_generation(BitReader& in, const Origin& origin);

}  // namespace emberline
