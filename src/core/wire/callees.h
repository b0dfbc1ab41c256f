// The neighbours that a frame calls on to pass it on, best first. Each is named by a few bits of a hash,
// which the sender salts so that none of its other neighbours has the same.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "core/base/bits.h"

namespace emberline {

inline constexpr std::size_t callees_max = 4;
inline constexpr unsigned callee_salts = 8;

struct Callees {
    unsigned salt = 0;
    boost::container::static_vector<std::uint8_t, callees_max> signs;

    [[nodiscard]] std::uint8_t sign_of(NodeId node) const;
    [[nodiscard]] std::optional<int> rank_of(NodeId node) const;
    bool operator==(const Callees&) const = default;
};

void write_callees(BitWriter& out, const Callees& callees);
[[nodiscard]] Callees read_callees(BitReader& in);

}  // namespace emberline
