#include "core/transport/sync/symbols.h"

#include "core/coding/fragment.h"

namespace emberline {

std::size_t symbol_bits(const Combination& symbol, SymbolShape shape) {
    const std::size_t bytes = trimmed(symbol.symbol).size();
    return shape.columns * factor_bits + number_bits(shape.bytes - bytes) + bytes * 8;
}

void write_symbol(BitWriter& out, const Combination& symbol, SymbolShape shape) {
    auto term = symbol.terms.begin();
    for (Column column = 0; column < shape.columns; ++column) {
        const bool named = term != symbol.terms.end() && term->column == column;
        out.bits(named ? (term++)->factor : 0, factor_bits);
    }
    const ByteView bytes = trimmed(symbol.symbol);
    out.number(shape.bytes - bytes.size());
    out.raw(bytes);
}

Combination read_symbol(BitReader& in, SymbolShape shape) {
    Combination symbol;
    for (Column column = 0; column < shape.columns; ++column) {
        if (const auto factor = static_cast<Factor>(in.bits(factor_bits)); factor != 0) {
            symbol.terms.push_back({column, factor});
        }
    }
    const ByteView bytes = in.raw(shape.bytes - in.number_up_to(shape.bytes));
    symbol.symbol.assign(bytes.begin(), bytes.end());
    symbol.symbol.resize(shape.bytes);
    return symbol;
}

Combination source_symbol(Column column, ByteView bytes, SymbolShape shape) {
    Combination source{{{column, 1}}, Bytes(bytes.begin(), bytes.end())};
    source.symbol.resize(shape.bytes);
    return source;
}

void mix_in(Combination& sum, const Combination& row, Random& random) {
    sum.symbol.resize(row.symbol.size());
    sum.add(static_cast<Factor>(1 + random.below(factor_max)), row);
}

}  // namespace emberline
