#include "core/coding/galois.h"

#include <isa-l/erasure_code.h>
#include <isa-l/gf_vect_mul.h>

#include <algorithm>

#include "core/base/require.h"

namespace emberline {

namespace {

constexpr std::size_t field_size = 16;
constexpr int subfield_step = 17;  // 255 / 15: this power of GF(256)'s generator generates GF(16)
constexpr std::size_t isal_table_bytes = 32;

struct Tables {
    std::array<std::array<Factor, field_size>, field_size> product{};
    std::array<Factor, field_size> inverse{};
    std::array<std::array<std::uint8_t, isal_table_bytes>, field_size> scaling{};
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

}  // namespace

Factor multiply(Factor left, Factor right) {
    return tables().product[left][right];
}

Factor inverse(Factor nonzero) {
    return tables().inverse[nonzero];
}

void add_scaled(std::span<std::uint8_t> sum, Factor factor, ByteView symbol) {
    require(sum.size() == symbol.size() && sum.size() >= symbol_bytes_min, "symbols have one, safe length");
    // ISA-L's signature has no const, but it only reads the source.
    auto* const source = const_cast<std::uint8_t*>(symbol.data());  // NOLINT(*-const-cast)
    gf_vect_mad(static_cast<int>(sum.size()), 1, 0, tables().scaling[factor].data(), source, sum.data());
}

}  // namespace emberline
