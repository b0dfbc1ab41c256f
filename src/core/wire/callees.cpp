#include "core/wire/callees.h"

#include "core/base/random.h"

namespace emberline {

namespace {

constexpr unsigned count_bits = std::bit_width(callees_max - 1);
constexpr unsigned salt_bits = std::bit_width(callee_salts - 1);
constexpr unsigned sign_bits = 6;

}  // namespace

std::uint8_t Callees::sign_of(NodeId node) const {
    return Random{Seed{static_cast<std::uint64_t>(node) << salt_bits | salt}}.next() % (1U << sign_bits);
}

std::optional<int> Callees::rank_of(NodeId node) const {
    const auto own = std::ranges::find(signs, sign_of(node));
    return own == signs.end() ? std::nullopt : std::optional{static_cast<int>(own - signs.begin())};
}

void write_callees(BitWriter& out, const Callees& callees) {
    out.flag(!callees.signs.empty());
    if (!callees.signs.empty()) {
        out.bits(callees.salt, salt_bits);
        out.bits(callees.signs.size() - 1, count_bits);
    }
    for (const std::uint8_t sign : callees.signs) {
        out.bits(sign, sign_bits);
    }
}

Callees read_callees(BitReader& in) {
    Callees callees;
    if (in.flag()) {
        callees.salt = static_cast<unsigned>(in.bits(salt_bits));
        callees.signs.resize(1 + in.bits(count_bits));
    }
    for (std::uint8_t& sign : callees.signs) {
        sign = static_cast<std::uint8_t>(in.bits(sign_bits));
    }
    return callees;
}

}  // namespace emberline
