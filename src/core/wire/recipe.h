// Says on air which combination a frame's symbol is. Most factors are never sent: a sender gives each row
// that it mixes in the factor that both ends derive from the frame's origin and the row's pivot.
#pragma once

#include "core/base/bits.h"
#include "core/coding/piece.h"
#include "core/wire/envelope.h"

namespace emberline {

using RecipeTerms = boost::container::small_vector<Term, 64>;

// Never zero.
[[nodiscard]] Factor implied_factor(const Origin& origin, Column column);

void write_recipe(BitWriter& out, const Origin& origin, std::span<const Term> terms);
[[nodiscard]] RecipeTerms read_recipe(BitReader& in, const Origin& origin);

// A batch, relative to the frame's own.
void write_batch(BitWriter& out, const Origin& origin, Batch batch);
[[nodiscard]] Batch read_batch(BitReader& in, const Origin& origin);

}  // namespace emberline
