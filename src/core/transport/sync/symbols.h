// Coded symbols as repair sends them: a factor for every column, then the bytes without trailing zeros.
#pragma once

#include "core/base/bits.h"
#include "core/base/random.h"
#include "core/coding/decoder.h"

namespace emberline {

struct SymbolShape {
    std::size_t columns = 0;
    std::size_t bytes = 0;  // symbol_bytes_min at least
};

void write_symbol(BitWriter& out, const Combination& symbol, SymbolShape shape);
// What write_symbol() adds, before padding.
[[nodiscard]] std::size_t symbol_bits(const Combination& symbol, SymbolShape shape);
[[nodiscard]] Combination read_symbol(BitReader& in, SymbolShape shape);

// The source symbol `column`, filled up with zeros.
[[nodiscard]] Combination source_symbol(Column column, ByteView bytes, SymbolShape shape);
// Adds a random multiple of `row`, never zero, to `sum`.
void mix_in(Combination& sum, const Combination& row, Random& random);

}  // namespace emberline
