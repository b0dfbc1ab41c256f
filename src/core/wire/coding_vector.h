// Says on air which combination a frame's symbol is. Most factors are never sent: a sender gives each row
// that it mixes in the factor that both ends derive from the frame's origin and the row's pivot.
#pragma once

#include "core/base/bits.h"
#include "core/coding/fragment.h"
#include "core/wire/frame_cipher.h"

namespace emberline {

// A reader refuses a vector that covers more. That is far past what a frame has room for, unless all are
// solved.
inline constexpr int vector_columns_max = 1024;

using CodingVectorTerms = boost::container::small_vector<Term, 64>;

// Never zero.
[[nodiscard]] Factor implied_factor(const Origin& origin, Column column);

// What the view and the frame's report have told its hearer already.
struct CodingVectorHints {
    SourceIndex source_indexes = 0;
    boost::container::small_vector<std::pair<Generation, int>, 12> ranks;
};

void write_coding_vector(BitWriter& out, const Origin& origin, std::span<const Term> terms,
                         const CodingVectorHints& hints = {});
[[nodiscard]] CodingVectorTerms read_coding_vector(BitReader& in, const Origin& origin,
                                                   const CodingVectorHints& hints = {});

}  // namespace emberline
