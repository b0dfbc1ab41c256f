#include "core/coding/galois.h"

#include <isa-l/erasure_code.h>
#include <isa-l/gf_vect_mul.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "core/base/require.h"

namespace emberline {

namespace {

constexpr std::size_t field_size = 16;
constexpr int subfield_step = 17;  // 255 / 15: this power of GF(256)'s generator generates GF(16)
constexpr std::size_t isal_table_bytes = 32;

using Scaling = std::array<std::uint8_t, isal_table_bytes>;

struct Tables {
    std::array<std::array<Factor, field_size>, field_size> product{};
    std::array<Factor, field_size> inverse{};
    std::array<Scaling, field_size> scaling{};
};

Tables make_tables() {
    std::uint8_t generator = 1;
    for (int i = 0; i < subfield_step; ++i) {
        generator = gf_mul(generator, 2);
    }
    // Bit i of a factor stands for the generator's i-th power.
    std::array<std::uint8_t, field_size> element{};
    for (std::size_t factor = 1; factor < field_size; ++factor) {
        element[factor] = gf_mul(element[factor / 2], generator) ^ (factor % 2);
    }
    const auto factor_of = [&](std::uint8_t byte) {
        return static_cast<Factor>(std::ranges::find(element, byte) - element.begin());
    };
    Tables tables;
    for (std::size_t left = 0; left < field_size; ++left) {
        for (std::size_t right = 0; right < field_size; ++right) {
            tables.product[left][right] = factor_of(gf_mul(element[left], element[right]));
        }
        tables.inverse[left] = factor_of(gf_inv(element[left]));
        gf_vect_mul_init(element[left], tables.scaling[left].data());
    }
    return tables;
}

Tables& tables() {
    static Tables made = make_tables();
    return made;
}

// ISA-L's signatures have no const, but it only reads a source.
std::uint8_t* as_source(ByteView symbol, std::size_t length) {
    require(symbol.size() == length && length >= symbol_bytes_min, "symbols have one, safe length");
    return const_cast<std::uint8_t*>(symbol.data());  // NOLINT(*-const-cast)
}

}  // namespace

Factor multiply(Factor left, Factor right) {
    return tables().product[left][right];
}

Factor inverse(Factor nonzero) {
    return tables().inverse[nonzero];
}

void add_scaled(std::span<std::uint8_t> sum, Factor factor, ByteView symbol) {
    gf_vect_mad(static_cast<int>(sum.size()), 1, 0, tables().scaling[factor].data(),
                as_source(symbol, sum.size()), sum.data());
}

Bytes sum_scaled(std::span<const ScaledSymbol> parts) {
    require(!parts.empty(), "a sum has a length");
    const std::size_t length = parts.front().symbol.size();
    boost::container::small_vector<Scaling, usual_terms_max> scalings;
    boost::container::small_vector<std::uint8_t*, usual_terms_max> sources;
    for (const auto& [factor, symbol] : parts) {
        scalings.push_back(tables().scaling[factor]);
        sources.push_back(as_source(symbol, length));
    }
    Bytes sum(length);
    gf_vect_dot_prod(static_cast<int>(length), static_cast<int>(parts.size()), scalings.front().data(),
                     sources.data(), sum.data());
    return sum;
}

}  // namespace emberline
